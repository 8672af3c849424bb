"""While any site is away, the person who overwrote a colleague unseen is never told, and a bystander is told that she did it.

Promise: loser and winner each get an entry, the same in any order of arrival within the reach. docs/lost-work.md: "When two people change one
thing without seeing each other's edit, the later wins. Both get an entry", and "The winner hears after the heal."

Steps: site c, where nobody works, is cut off. Ann sets V.x = 1 and Bob then sets V.x = 2, unseen by each other. Both edits reach everybody at a and b,
and Ann's client says `overridden`, by Bob. Five seconds later Carol, whose copy has both edits, sets V.x = 3. The cut heals.

Expected, as without the cut: Ann has `overridden` by Bob, Bob has `overwrote`, Carol has nothing.
Happened: Bob has nothing, Carol has `overwrote`, and Ann's entry blames Carol. `loft history V` still says "overridden by bob".
If Ann herself next drags a shape that is tied to V, no winner is told at all.

Cause: the winner is "the colleague's wish that holds the attribute now" (crates/settlement/src/lost/reading.rs), read at the end of the cut that
settles the loss. That is a second later on an ordinary day, and the whole absence otherwise.

--control: no site is cut off.
"""

import json
import sys
import time

from loft import LOFT, Cluster, Copy, given, need, run, sync

with Cluster("--allow-faults") as cluster:
    files = {name: str(cluster.dir / f"{name}.json") for name in ("ann", "bob", "carol")}
    for name, file in files.items():
        run(LOFT, "user", "add", name, "--role", "editor", "--out", file, "--cluster", cluster.file)
    ann, bob, carol = (Copy(cluster, site, file=file) for site, file in zip("aba", files.values(), strict=False))
    carol.edit("create", shape="V", kind="box", w=5, h=5)
    sync(carol, ann, bob)
    if "--control" not in sys.argv:
        cluster.cut("ac", "bc")
        time.sleep(2)
    bob.ask("offline")
    given(ann.saved(ann.edit("set", values={"V.x": 1})), "not saved")
    n = bob.edit("set", values={"V.x": 2})
    bob.ask("online")
    given(bob.saved(n), "not saved")
    time.sleep(5)
    given(carol.get("V.x") == [2], "Carol does not have Bob's edit")
    given(carol.saved(carol.edit("set", values={"V.x": 3})), "not saved")
    cluster.cut()
    sync(ann, bob, carol)
    told = {
        name: [it["kind"] for it in json.loads(run(LOFT, "inbox", "--json", "--cluster", file))["entries"]]
        for name, file in files.items()
    }
    print(run(LOFT, "inbox", "--cluster", files["ann"]), run(LOFT, "history", "V", "--cluster", cluster.file), sep="")
    need(
        told == {"ann": ["overridden"], "bob": ["overwrote"], "carol": []},
        f"the inboxes have {told}. Right: Ann `overridden`, Bob `overwrote`, Carol nothing",
    )
