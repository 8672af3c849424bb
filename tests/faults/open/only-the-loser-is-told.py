"""A definition moves a colleague's value once the colleague's own is rejected, and its author is not told.

See journal/only-the-loser-is-told.md. --control leaves the colleague's definition out.
"""

import sys
import time

from loft import Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, bob = Copy(cluster, "a"), Copy(cluster, "a")
    for shape in "AB":
        ann.edit("create", shape=shape, kind="box")
    sync(ann, bob)
    for copy in ann, bob:
        copy.ask("offline")
    if "--control" not in sys.argv:
        ann.edit("define", constraint="anns", eq="A.x = B.x + 1")
    ann.edit("set", values={"A.x": 100})
    time.sleep(0.3)
    bob.edit("define", constraint="bobs", eq="A.x = B.x + 3")
    for copy in bob, ann:
        copy.ask("online")
        copy.ask("sync")
    sync(ann, bob)
    given(ann.get("A.x") == [3], "Ann's value has not been moved")
    given(ann.end("overridden"), "Ann is not told")
    need(bob.end("overwrote"), "Bob is not told that he has moved Ann's value")
