"""What a copy shows, and the edits that depend on that."""

import json
import re
from decimal import Decimal
from typing import Any

from loft import given
from plans.desks import Desk, Json

LENGTHS = ("x", "y", "w", "h", "x1", "y1", "x2", "y2")
ACROSS = {"x": "y", "w": "h", "x1": "y1", "x2": "y2", "cx": "cy", "right": "bottom"}
TURNED = ACROSS | {down: across for across, down in ACROSS.items()}


class State:
    """One copy's export."""

    def __init__(self, desk: Desk) -> None:
        path = desk.yard.dir / "state.jsonl"
        given(desk.ask("export", path=str(path))["event"] == "exported", "no export")
        lines = [json.loads(line, parse_float=Decimal) for line in path.read_text().splitlines()]
        self.shapes = {it["shape"]: it for it in lines if "shape" in it}
        self.values = {
            f"{s}.{f}": v for s, it in self.shapes.items() for f, v in it.items() if f not in ("shape", "kind")
        }
        self.lines = [it for it in lines if "eq" in it or "rule" in it]
        self.constraints = [it["constraint"] for it in lines if "constraint" in it]
        self.computed = {it["computes"] for it in lines if "computes" in it}
        self.ties = {
            it.get("constraint") or it["check"]: it.get("eq") or it["rule"]
            for it in lines
            if "eq" in it or "rule" in it
        }

    def __getitem__(self, attr: str) -> Any:
        return self.values.get(attr, "absent")

    def ties_on(self, shape: str) -> dict[str, str]:
        return {name: text for name, text in self.ties.items() if re.search(rf"\b{shape}\.", text)}

    def altered(self, after: "State") -> list[str]:
        """The values that differ, of shapes that both have."""
        both = self.shapes.keys() & after.shapes.keys()
        return [
            a for a in sorted(self.values.keys() | after.values.keys()) if shape_of(a) in both and self[a] != after[a]
        ]

    def differences(self, after: "State") -> list[str]:
        values = [f"{a} {self[a]} -> {after[a]}" for a in self.altered(after)]
        return (
            values
            + sorted(self.shapes.keys() ^ after.shapes.keys())
            + sorted({*self.ties.values()} ^ {*after.ties.values()})
        )


def shape_of(attr: str) -> str:
    return attr.split(".")[0]


def field_of(attr: str) -> str:
    return attr.split(".")[1]


def turned(text: str) -> str:
    return re.sub(r"(?<=\.)[a-z]\w*", lambda field: TURNED.get(field[0], field[0]), text)


def turn(state: State) -> Json:
    """Swaps the axes of the whole layout in the way that the editor turns a block: each tie is replaced under its id."""
    gone, made = [], []
    for line in state.lines:
        kind, key, op = ("constraint", "eq", "define") if "eq" in line else ("check", "rule", "check")
        if turned(line[key]) != line[key]:
            gone.append({"op": "remove", kind: line[kind]})
            made.append({"op": op, **json.loads(turned(json.dumps(line)))})
    lengths = {turned(a): float(v) for a, v in state.values.items() if field_of(a) in LENGTHS and v is not None}
    return {"op": "batch", "edits": [*reversed(gone), {"op": "set", "values": lengths}, *made]}


def resolved(edit: Json, state: State) -> Json:
    if edit["op"] == "turn":
        return turn(state)
    names = sorted(state.constraints) or ["none"]
    return {"op": "remove", "constraint": names[edit["nth"] % len(names)]} if "nth" in edit else edit
