"""While any site is away, a take-back leaves out a shape that the activity says the change moved, and asks nothing. At the heal that shape jumps to where the change had put it.

Promise: a take-back moves each position back by its distance, ripples included; what it leaves out, it asks about.

Steps: site c, where nobody works, is cut off. B is tied to A. Ann moves A by 100, and Bob, who has not seen that, then removes the tie. Both edits reach
a and b. The activity says that Ann's change moved 2 shapes. She runs `loft take-back CHANGE --no-sync`, as docs/taking-back.md says for a cut. The cut heals.

Expected: A at 0 and B at 10, as without the cut, or a question. Happened: exit status 0, "shapes altered: 1", and the screen shows 0 and 10.
After the heal B is at 110 on every copy. Only running the same take-back again, which K1 says does nothing more, puts it back.

Cause: `take_back` (crates/node/src/past/plans.rs) finds the change in a forecast of settlement, where B has moved, but plans on the live layout, where B
rests at its remover's keep. So B's move seems not to be in force. The other plans take the foreseen keeps (`catch_up_for_work`), and this route cannot.

--control: no site is cut off.
"""

import json
import subprocess
import sys
import time

from loft import LOFT, Cluster, Copy, given, need, sync

with Cluster("--allow-faults") as cluster:
    loft = lambda *argv: subprocess.run(
        [LOFT, *argv, "--site", "a", "--cluster", cluster.file], capture_output=True, text=True, check=False
    )
    ann, bob = Copy(cluster, "a"), Copy(cluster, "b")
    ann.edit(
        "batch",
        edits=[{"op": "create", "shape": s, "kind": "box", "w": 5, "h": 5} for s in "AB"]
        + [{"op": "define", "constraint": "t", "eq": "B.x = A.x + 10"}],
    )
    sync(ann, bob)
    if "--control" not in sys.argv:
        cluster.cut("ac", "bc")
        time.sleep(2)
    bob.ask("offline")
    given(ann.saved(ann.edit("move", shapes=["A"], dx=100)), "not saved")
    removal = bob.edit("remove", constraint="t")
    bob.ask("online")
    given(bob.saved(removal), "not saved")
    time.sleep(4)
    change = next(
        c for c in json.loads(loft("activity", "--shape", "A", "--no-sync", "--json").stdout)["changes"] if c["moved"]
    )
    given(change["moved"] == 2, f"{change}")
    taken = loft("take-back", change["change"], "--no-sync")
    print(taken.stdout, taken.stderr)
    cluster.cut()
    sync(ann, bob)
    places = bob.get("A.x", "B.x")
    again = loft("take-back", change["change"])
    sync(bob)
    print("again:", again.stdout, again.stderr, bob.get("A.x", "B.x"))
    need(
        taken.returncode != 0 or places == [0, 10],
        f"the take-back exited with 0, and A and B are at {places}. Right: [0, 10]",
    )
