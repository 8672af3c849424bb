"""When an offline move and an offline removal of its tie arrive together, the activity says that the removal moved the shape back, and a take-back of either puts shapes in the wrong place.

Promises: the activity lists what each change did, and offline changes that arrive together are each named for their part, a removal moves
nothing, a take-back moves each position back by its distance. No budget is near: there are two edits.

Steps: B is tied to A. Ann and Bob are offline for two seconds. Ann moves A by 1000, and Bob then removes the tie. Both come back at once.
The layout is right: A is at 1000, and B at 1010.

Expected, as when Bob comes back a moment later: the removal has moved nothing. Taking it back moves nothing, and taking Ann's move back gives 0 and 10.
Happened: the activity has "moved B; removed 1 rule  x 1010 -> 10", as the last thing that befell B. Taking the removal back moves both shapes on by 1000,
and taking Ann's move back moves B by 2000, to -990. Each shows that first, with a question, but the right one for Ann's move has the same question.

Cause: the removal's own row has its author's keep (10), and the keep's correction is put down to the move, which has its ripple in its own row already
(`rows_for_keeps` in crates/settlement/src/lost/replaced.rs; shared_keeps.rs passes over a place that is `set_anew`). So the move counts twice, and the removal as -1.

--control: Bob comes back two seconds after Ann.
"""

import json
import subprocess
import sys
import time

from loft import LOFT, Cluster, Copy, given, need, sync

with Cluster() as cluster:
    loft = lambda *argv: subprocess.run(
        [LOFT, *argv, "--cluster", cluster.file], capture_output=True, text=True, check=False
    )
    ann, bob, carol = (Copy(cluster, site) for site in "abc")
    pairs = ["AB", "CD"]  # one for each take-back
    carol.edit(
        "batch",
        edits=[
            e
            for a, b in pairs
            for e in (
                {"op": "create", "shape": a, "kind": "box"},
                {"op": "create", "shape": b, "kind": "box"},
                {"op": "define", "constraint": a + b, "eq": f"{b}.x = {a}.x + 10"},
            )
        ],
    )
    sync(carol, ann, bob)
    ann.ask("offline"), bob.ask("offline")
    for a, b in pairs:
        ann.edit("move", shapes=[a], dx=1000), bob.edit("remove", constraint=a + b)
    carol.edit("create", shape="Elsewhere", kind="box")
    sync(carol), time.sleep(2)
    ann.ask("online")
    if "--control" in sys.argv:
        sync(ann), time.sleep(2)
    bob.ask("online")
    sync(ann, bob, carol)
    given(carol.get("A.x", "B.x", "C.x", "D.x") == [1000, 1010] * 2, "the layout is not in priority order")
    print(loft("activity", "--shape", "B").stdout)
    wrong = []
    for (a, b), what, right in zip(pairs, ("removed", "moved"), ([1000, 1010], [0, 10]), strict=False):
        changes = json.loads(loft("activity", "--shape", b, "--json").stdout)["changes"]
        if (
            total := sum(c["after"]["x"] - c["before"]["x"] for c in changes if c["moved"] and not c["created"])
        ) != 1000:
            wrong.append(f"{b} has moved by 1000, and its activity adds up to {total}")
        changes = json.loads(loft("activity", "--json").stdout)["changes"]
        mine = [c for c in changes if not c["created"] and bool(c["removed"]) == (what == "removed")][:2]
        taken = loft(
            "take-back",
            (mine[1] if what == "removed" else next(c for c in changes if c["subjects"] == [a]))["change"],
            "--yes",
        )
        print(f"taking back what {what}:", taken.returncode, taken.stdout, taken.stderr)
        sync(carol)
        if taken.returncode == 0 and (places := carol.get(f"{a}.x", f"{b}.x")) != right:
            wrong.append(f"taking back what {what} has put {a} and {b} at {places}, and not {right}")
    need(not wrong, "; ".join(wrong))
