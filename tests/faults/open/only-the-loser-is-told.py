"""An edit moves a colleague's value by way of a constraint that the colleague then removes, and its author is not told.

See journal/only-the-loser-is-told.md. --control leaves the constraint in place.
"""

import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, bob = Copy(cluster, "a"), Copy(cluster, "a")
    for shape in "AB":
        ann.edit("create", shape=shape, kind="box")
    ann.edit("define", constraint="gap", eq="B.x = A.x + 50")
    sync(ann, bob)
    for copy in ann, bob:
        copy.ask("offline")
    ann.edit("set", values={"A.x": 100})
    time.sleep(0.3)
    bob.edit("set", values={"B.x": 900})
    time.sleep(0.3)
    if "--control" not in sys.argv:
        ann.edit("remove", constraint="gap")
    for copy in ann, bob:
        copy.ask("online")
    sync(ann, bob)
    given(ann.get("A.x") == [850], "Ann's value has not been moved")
    given(ann.end("overridden"), "Ann is not told")
    need(bob.end("overwrote"), "Bob is not told that he has moved Ann's value")
