"""A tie lets a colleague's later write move his own value by a constraint that he removes, and only he is told.

See journal/notices-beside-a-removal.md. --control leaves the constraint in place.
"""

import sys

from loft import Cluster, apart, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, bob = apart(cluster)
    bob.edit("set", values={"A.x": 100})
    ann.edit("define", constraint="d", eq="B.x = C.x + 9")
    bob.edit("set", values={"C.x": 900})
    if "--control" not in sys.argv:
        bob.edit("remove", constraint="c")
    for copy in ann, bob:
        copy.ask("online")
        copy.ask("sync")
    sync(ann, bob)
    given(bob.end("overridden"), "Bob has lost nothing")
    need(any("A.x" in it["lost"] for it in ann.end("overwrote")), "Ann is not told that she has moved Bob's value")
