"""The steps that two people take: seeded ones, and those that once broke a rule."""

import itertools
import json
import random
from typing import Any

from plans.desks import Json

BOXES, PIPES = "ABC", "PQR"
FIRST_CROWDED, FIRST_CROSSED = 1000, 2000
TURN = {"op": "turn"}


def new_shape(r: random.Random, shape: str) -> Json:
    at = 1000 * (BOXES + PIPES).index(shape)
    if shape in PIPES:
        return {"op": "create", "shape": shape, "kind": "pipe", "x1": at, "x2": at + 1000, "y1": 0, "y2": 0, "bore": 50}
    further = r.choice([{}, {"deck": 3}])
    return {"op": "create", "shape": shape, "kind": "box", "x": at, "y": at // 10, "w": 100, "h": 60, **further}


SLOPE = "{p}.y2 = {p}.y1 + ({p}.x2 - {p}.x1) / 300"
# Most seeds keep to one theme, so that their few edits meet. Each has the fields that are set, and ties with their `adjust` lists.
THEMES = {
    "rows": (
        ["x", "x", "w"],
        [
            "{a}.x = {b}.right + {gap}",
            "{a}.cx = ({b}.cx + {c}.cx) / 2",
            "{a}.cx = {b}.cx + {gap} | {a}.x",
            "{a}.cx = {b}.cx",
            "{a}.x := max({b}.x, {c}.x) + {gap}",
            "{a}.x := {gap}",
        ],
    ),
    "sizes": (
        ["w", "w", "deck"],
        [
            "{a}.w = {b}.w",
            "{a}.w = {b}.w + {c}.w",
            "{a}.w = {b}.w / 3",
            "{a}.w = {b}.w / 7",
            "{a}.w = {b}.w / 12",
            "{a}.w := {b}.w",
            "{a}.deck := {b}.w / 10",
            "{a}.w = ({b}.w + {c}.w) / 2",
        ],
    ),
    "roundings": (["w"], ["{a}.w = ({b}.w + {c}.w) / 2", "{a}.w = ({b}.w + {c}.w) / 3"]),
    "errors": (
        ["w", "deck"],
        ["{a}.h := {b}.w / ({c}.w - 100)", "{a}.h = {b}.h", "{a}.w := {b}.deck + 100", "{a}.w = {b}.w * 5000000"],
    ),
    "texts": (
        ["part", "part", "label"],
        ["{a}.label = {b}.part", "{a}.part = {b}.part", '{a}.label := "PN " & {b}.part'],
    ),
    "bores": (["bore"], ["{p}.bore = {q}.bore", "{p}.bore := {q}.bore", "{p}.bore := {gap}"]),
    "slopes": (
        ["y1", "y2", "y2", "x2"],
        [SLOPE, SLOPE, SLOPE + " | {p}.y2 | {p}.y1", "{p}.y1 = {q}.y2", "{p}.y1 = {q}.y2", "{p}.x1 = {q}.x2"],
    ),
}
THEMES["all"] = [
    sum(it, more)
    for it, more in zip(
        zip(*THEMES.values(), strict=False), (["y"], ["{p}.y1 = {a}.cy", "{p}.x1 = {a}.right"]), strict=False
    )
]


class Author:
    def __init__(self, seed: Any) -> None:
        self.r = random.Random(seed)
        self.fields, self.ties = list(THEMES.values())[seed % len(THEMES)]
        self.ties_often = self.r.random() < 0.8  # the rest are mostly one shape's values, typed and taken back
        self.shapes = sorted({shape for field in self.fields for shape in self.having(field)})

    @staticmethod
    def having(field: str) -> str:
        return PIPES if field == "bore" or field[-1].isdigit() else BOXES

    def tie(self, name: str) -> Json:
        names = dict(
            zip("abcpqr", self.r.sample(BOXES, 3) + self.r.sample(PIPES, 3), strict=False), gap=self.r.randrange(1, 90)
        )
        eq, *adjust = self.r.choice(self.ties).format(**names).split(" | ")
        return {"op": "define", "constraint": name, "eq": eq, **({"adjust": adjust} if adjust else {})}

    def edit(self, n: int | str) -> Any:
        r, field = self.r, self.r.choice(self.fields)
        shape = r.choice(self.having(field)[: 3 if self.ties_often else 1])
        value = (
            f"T{r.randrange(999)}"
            if field in ("part", "label")
            else r.randrange(20, 900) + r.choice([0, 0, 0.001, 0.5])
        )
        typed = {"op": "set", "values": {f"{shape}.{field}": value}}
        moved = {"op": "move", "shapes": [shape], f"d{field[0]}": r.randrange(1, 60)} if field[0] in "xy" else typed
        check = {"op": "check", "check": f"k{n}", "rule": f"{shape}.{'w' if shape in BOXES else 'bore'} >= -5000"}
        gone = {"op": "remove", "nth": r.randrange(99)}, {"op": "delete", "shape": shape}
        return r.choices(
            [typed, moved, self.tie(f"c{n}"), *gone, check], [5, 3, 5 * self.ties_often, 3 * self.ties_often, 0.8, 0.3]
        )[0]


def history(seed: Any) -> list[Json]:
    """Steps name each other by `n`, so any of them can be left out."""
    if seed in KNOWN:
        return known_history(seed)
    author = Author(seed)
    r, shapes = author.r, author.shapes
    edits = [new_shape(r, shape) for shape in shapes]
    if "y2" in author.fields and r.random() < 0.4:
        run = r.sample([SLOPE.format(p="P"), SLOPE.format(p="Q"), "Q.y1 = P.y2"], 3)
        edits += [{"op": "define", "constraint": f"s{i}", "eq": eq} for i, eq in enumerate(run)]
    edits += [author.tie(f"t{i}") for i in range(r.randrange(6) if author.ties_often else 0)]
    steps = [{"do": "edit", "who": 0, "edit": edit} for edit in edits]
    has_freezes = r.random() < 0.3
    for _ in range(20):
        if seed >= FIRST_CROSSED and r.random() < 0.25:
            steps.append({"do": "cross", "shape": r.choice(shapes), "nudge_wins": r.random() < 0.5})
            continue
        if seed >= FIRST_CROWDED and r.random() < 0.5:
            steps.append(crowded_step(author, steps))
            continue
        n, weights = (
            len(steps),
            [10, 0.4, 5 if author.ties_often else 15, 1.2, 1.8, 0.7, 1.5 * has_freezes, has_freezes],
        )
        do = r.choices(["edit", "gesture", "take-back", "release", "restore", "apply", "freeze", "thaw"], weights)[0]

        def earlier(*kinds: str) -> list[int]:
            return [i for i, it in enumerate(steps) if it["do"] in kinds]

        if do in ("restore", "apply") and not earlier("release"):
            do = "release"
        step = {"do": do}
        if do == "edit":
            step |= {"who": r.randrange(2), "edit": author.edit(n)}
        elif do == "gesture":  # with a colleague's edit in the middle of it
            old, new = r.choice(shapes), f"G{n}"
            shape, first, last = r.choice(
                [
                    (new, {"op": "create", "shape": new, "kind": "box"}, {"op": "set", "values": {f"{new}.w": 70}}),
                    (old, {"op": "move", "shapes": [old], "dx": 5}, {"op": "delete", "shape": old}),
                ]
            )
            step["edits"] = [first, {"op": "set", "values": {f"{shape}.part": f"M{n}"}}, last]
        elif do == "take-back":
            changes = earlier("edit", "gesture", "take-back", "restore")
            step["of"] = r.choice(r.choices([changes[-1:], changes[-6:], changes], [3, 6, 1])[0])
        elif do == "restore":
            step |= {"of": r.choice(earlier("release")), "shapes": r.choice([None, r.sample(shapes, r.randint(1, 2))])}
        elif do == "apply":
            step |= {
                "of": r.choice(earlier("release")),
                "own": [author.edit(f"{n}_{i}") for i in range(r.choice([0, 2, 4]))],
            }
        elif do == "freeze":
            shape, other = r.sample(shapes, 2)
            new = [
                {"op": "set", "values": {f"{shape}.extra": 5}},
                {"op": "define", "constraint": f"u{n}", "eq": f"{other}.copy := {shape}.extra"},
            ]
            unheard = r.choices(
                [[], [{"op": "delete", "shape": shape}], [author.edit(f"{n}_{i}") for i in range(3)], new],
                [6, 2, 2, 0.5],
            )[0]
            step |= {"shapes": [shape], "unheard": unheard}
        elif do == "thaw":
            step["nth"] = r.randrange(99)
        steps.append(step)
    return [{"n": n, **step} for n, step in enumerate(steps)]


def crowded_step(author: Author, steps: list[Json]) -> Json:
    """One in which people turn the layout, or work at once."""
    r, n, names = author.r, len(steps), itertools.count()

    def edits(least: int, most: int) -> list[Json]:
        return [TURN if r.random() < 0.15 else author.edit(f"{n}_{next(names)}") for _ in range(r.randint(least, most))]

    a, b = (f"{shape}.{'x' if shape in BOXES else 'x1'}" for shape in r.sample(author.shapes, 2))
    undoable = [at for at, it in enumerate(steps) if it["do"] in ("edit", "release")][-6:]
    apart = {"do": "apart", "first": r.randrange(2)}
    choices = [
        (2, {"do": "edit", "who": r.randrange(2), "edit": TURN}),
        (1, {"do": "edit", "who": 0, "edit": {"op": "check", "check": f"k{n}", "rule": f"abs({a} - {b}) >= 500"}}),
        (4, {**apart, "edits": [edits(1, 3), edits(1, 3)], "freezes": r.random() < 0.25}),
        (1, {**apart, "edits": [[], [TURN] * r.randint(1, 3)], "freezes": True}),
        (
            5,
            {
                "do": "branch",
                "edits": edits(1, 4),
                "live": edits(0, 3),
                "meanwhile": r.choice([None, None, *edits(1, 1)]),
            },
        ),
        (2, {"do": "race", "of": r.choice(undoable), "meanwhile": edits(1, 1)[0]}),
        (4, {"do": "thaw", "nth": r.randrange(99)}),
    ]
    return r.choices([step for _, step in choices], [weight for weight, _ in choices])[0]


# Bugs as histories, since random ones meet some of them only once in many hundred seeds.
# `undo N` takes back step N, counted from 0, and `restore N` and `apply N` name the step that made the release.
# `cross SHAPE WINNER` has a take-back and a nudge cross. A `|` parts two people's edits.
# In `apart` and `unaware`, the first person then freezes every shape.
KNOWN = {
    "sloped-run": f"new P; new Q; tie {SLOPE.format(p='P')}; tie {SLOPE.format(p='Q')}; tie Q.y1 = P.y2; set Q.y2 20",
    "sisters-value": "new P; new Q; release; tie Q.bore := P.bore; apply 2 set Q.bore 80",
    "sisters-left-out": "new Q; release; tie Q.bore := 65; apply 1 set Q.bore 80",
    "sisters-attribute": "new P; new Q; release; delete P; apply 2 set P.deck 4",
    "later-value": "new P; new Q; tie Q.bore := P.bore; untie; set Q.bore 80; undo 3",
    "pulled-to-frozen": "new A; new B; tie B.x = A.right + 10; freeze B; untie; set A.x -2000; undo 4",
    "invented-bore": "new P; set P.bore 65; set P.bore 100; undo 2; undo 1; undo 3",
    "restored-shape": "new P; release; set P.bore 80; delete P; restore 1 P; undo 2",
    "returned-shape": "new P; set P.bore 80; delete P; undo 2; undo 0",
    "stale-shape": "new P; delete P; undo 1; set P.bore 80; delete P; undo 1",
    "away-from-release": "new A; new B; tie B.x := A.right + 10; release; untie; set A.x 500; restore 3 B",
    "second-restore": "new Q; new P; tie Q.bore = P.bore; release; untie; set P.bore 80; restore 3 Q",
    "moves-again": "new A; new B; tie B.w = A.w / 2; set A.w 200; untie; tie B.w = A.w - 100; undo 3",
    "micrometre": "new A; new B; new C; tie C.cx = (A.cx + B.cx) / 2; set B.x 1000.001; release; set C.x 550; restore 5",
    "tie-is-gone": "new A; new B; tie B.x := A.right + 10; freeze B; untie; set A.x 5",
    "gained-attribute": "new A; new B; freeze A set A.extra 5 & tie B.w := A.extra + 100",
    "formula-in-error": "new A; tie A.pitch := A.h / (A.w - 100); freeze A delete A",
    "false-question": "new P; freeze P; thaw; undo 0",
    "further-attributes": "new P; set P.deck 3; delete P; undo 2",
    "turned-twice": "new A; new B; tie B.x = A.right + 10; unaware turn & turn",
    "tied-meanwhile": "new A; new B; branch set A.w 10 & set B.w 20 | tie A.w = B.w",
    "lost-take-back": "new A; new B; tie B.x = A.right + 10; cross A nudge; cross B take-back",
    "rejected-freeze": "new A; apart set A.w 753 | delete A",
    "during-creation": "gesture new P & set P.bore 80 & set P.x2 9000; undo 0",
    "own-gesture": "quickly new P & set P.x2 9000; undo 0",
    "during-deletion": 'new P; gesture set P.x2 9000 & set P.part "KW-7" & delete P; undo 1',
}


def known_history(name: str) -> list[Json]:
    def edit(text: str) -> Any:
        word, _, rest = text.strip().partition(" ")
        attr, _, value = rest.partition(" ")
        return {
            "new": lambda: new_shape(random.Random(1), rest),
            "delete": lambda: {"op": "delete", "shape": rest},
            "tie": lambda: {"op": "define", "constraint": f"c{next(ids)}", "eq": rest},
            "turn": lambda: TURN,
            "untie": lambda: {"op": "remove", "nth": 0},
            "set": lambda: {"op": "set", "values": {attr: json.loads(value)}},
        }[word]()

    def step(text: str) -> Json:
        word, first, rest = (text.split(" ", 2) + ["", ""])[:3]

        def edits(text: str) -> list[Json]:
            return [edit(it) for it in text.split("&") if it]

        def sides() -> list[list[Json]]:
            return [edits(it) for it in f"{first} {rest}".split("|")]

        return {
            "release": lambda: {"do": word},
            "thaw": lambda: {"do": word, "nth": 0},
            "cross": lambda: {"do": word, "shape": first, "nudge_wins": rest == "nudge"},
            "undo": lambda: {"do": "take-back", "of": int(first)},
            "restore": lambda: {"do": word, "of": int(first), "shapes": rest.split() or None},
            "apply": lambda: {"do": word, "of": int(first), "own": edits(rest)},
            "freeze": lambda: {"do": word, "shapes": [first], "unheard": edits(rest)},
            "unaware": lambda: {"do": "apart", "edits": [[], *sides()], "freezes": True, "first": 0},
            "apart": lambda: {"do": word, "edits": sides(), "freezes": True, "first": 1},
            "branch": lambda: {"do": word, "meanwhile": None} | dict(zip(("edits", "live"), sides(), strict=True)),
            "gesture": lambda: {"do": word, "edits": edits(f"{first} {rest}")},
            "quickly": lambda: {"do": "gesture", "edits": edits(f"{first} {rest}"), "is_slow": False},
        }.get(word, lambda: {"do": "edit", "who": 0, "edit": edit(text)})()

    ids = itertools.count()
    return [{"n": n, **step(text)} for n, text in enumerate(KNOWN[name].split("; "))]
