"""A pile whose pipes are at different heights, or on different decks, is not bounded: 300 take 0.1 s, 360 take 7 s, and 500 get no answer.

Promise: a search costs what its shapes and its answer do, on piles too; a release is refused only for sites, digests or problems.
Steps: 500 pipes with a tied valve each, on one line in plan, 300 mm above each other (--decks: each on its own deck). The ends are declared open, so it is sound.
Happened: `loft problems` times out at each try, with a core busy. With --release, 1,000 of them make `loft release create` fail.
Cause (likely, from the place of the cliff): `is_pile` does not count such pipes, so a pipe asks for the contacts of each of N valves, which cost N each. Only the memo hides
the cube, and it is direct-mapped with 1,024 places (piping/src/memo.rs), so at some 350 fittings they begin to evict each other.
The control lays them side by side.
"""

import sys

from loft import CONTROL, Cluster, Copy, given, need

RELEASE = "--release" in sys.argv
edits = []
for i in range(1000 if RELEASE else 500):
    y = 300 * i if CONTROL else 0
    level = {"deck": i} if "--decks" in sys.argv else {"z1": 300 * i, "z2": 300 * i}
    edits += [
        dict(
            op="create",
            shape=f"P{i}",
            kind="pipe",
            x1=0,
            y1=y,
            x2=3000,
            y2=y,
            bore=50,
            start_open="later",
            end_open="later",
            **level,
        ),
        {
            "op": "create",
            "shape": f"V{i}",
            "kind": "valve",
            "x": 1365,
            "y": y - 90,
            "w": 270,
            "h": 180,
            "facing": "right",
        },
        {"op": "define", "constraint": f"a{i}", "eq": f"V{i}.x = P{i}.x1 + 1365", "adjust": [f"V{i}.x"]},
        {"op": "define", "constraint": f"b{i}", "eq": f"V{i}.cy = P{i}.y1", "adjust": [f"V{i}.y"]},
    ]
with Cluster("--sites", "1", "--servers", "1") as cluster:
    copy = Copy(cluster, "a")
    given(copy.saved(copy.edit("batch", edits=edits)), "it was not saved")
    status, said = cluster.attempt(*(["release", "create", "r"] if RELEASE else ["problems"]))
    need(status == 0, f"a sound layout of this size gets no answer: {said}")
