"""Angle and three-way valves are written as straight ones, and a pump has no symbol key.

Promise: docs/fabrication.md, `--format pcf` is ISOGEN's file. That has VALVE-ANGLE and VALVE-3WAY, and a VALVE has two ends in
line. Butterfly, needle and plug valves have the keys VY, VN and VP. A MISC-COMPONENT needs a SKEY.
What happened: all five valves are VALVE with VVBW, one with a BRANCH1-POINT. Quetzal draws the angle valve as a diagonal, and the
third leg as a piece apart. The pump has no SKEY.
Cause: crates/exchange/src/export/pcf.rs:17, 86 and 87.
--control: a gate valve alone.
"""

from kits.outside import CONTROL, fitting, joined, layout, pcf, pipe, records, seated, ties
from loft import given, need


def in_line(kind, **more):
    return [
        pipe("A", (0, 0, 0), (2000, 0, 0)),
        fitting("V", kind, (1000, 0), facing="right", **more),
        *seated("V", "A", 1000),
    ]


cases = {"gate": (in_line("valve", valve_type="gate"), "VALVE", "VT")}
if not CONTROL:
    cases |= {
        it: (in_line("valve", valve_type=it), "VALVE", key)
        for it, key in [("butterfly", ("VY", "ZB")), ("needle", ("VN", "NV")), ("plug", "VP")]
    }
    cases["pump"] = (in_line("pump"), "", "")
    cases["three-way"] = (
        in_line("valve", valve_type="three-way")
        + [pipe("B", (1000, 100, 0), (1000, 1000, 0)), *ties("B.x1 = V.cx", "B.y1 = V.bottom")],
        "VALVE-3WAY",
        "",
    )
    cases["angle"] = (
        [
            pipe("A", (0, 0, 0), (1000, 0, 0)),
            pipe("B", (1000, 0, 0), (1000, 1000, 0)),
            *joined("A", "B"),
            fitting("V", "valve", (1000, 0), valve_type="angle", facing="right"),
            *ties("V.cx = A.x2", "V.cy = A.y2"),
        ],
        "VALVE-ANGLE",
        "",
    )
wrong = []
for case, (lines, keyword, key) in cases.items():
    found = [
        (name, it.get("SKEY", [None])[0])
        for name, _, it in records(pcf(layout(lines))[1])
        if name.startswith(("VALVE", "MISC"))
    ]
    given(found or case == "pump", f"no record for {case}")
    wrong += [
        f"{case}: {name} {skey}"
        for name, skey in found
        if keyword not in ("", name) or skey is None or not skey.startswith(key)
    ]
need(not wrong, "; ".join(wrong))
