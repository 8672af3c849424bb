"""An edit from a client's folder moves a colleague's value by a constraint that she removes, and only she is told.

See journal/notices-beside-a-removal.md. --control keeps the winner's run open.
"""

import sys

from loft import Cluster, Copy, apart, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    folder = "--dir", cluster.dir / "bob"
    ann, bob = apart(cluster, *folder)
    ann.edit("set", values={"A.x": 100})
    bob.edit("set", values={"B.x": 900})
    ann.edit("remove", constraint="c")
    ann.ask("online")
    ann.ask("sync")
    if "--control" in sys.argv:
        bob.ask("online")
    else:
        bob.end()
        bob = Copy(cluster, "a", *folder)
    sync(ann, bob)
    given(bob.get("A.x") == [850] and ann.end("overridden"), "Ann has lost nothing")
    need(bob.end("overwrote"), "Bob is not told that he has moved Ann's value")
