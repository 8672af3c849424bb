"""Two people remove one constraint, and are told of the loss of a value that shows once all is settled.

See journal/notices-beside-a-removal.md. --control has only one of them remove it.
"""

import sys

from loft import Cluster, apart, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, bob = apart(cluster)
    ann.edit("remove", constraint="c")
    ann.edit("set", values={"A.x": 100})
    bob.edit("set", values={"B.x": 900})
    if "--control" not in sys.argv:
        bob.edit("remove", constraint="c")
    for copy in ann, bob:
        copy.ask("online")
        copy.ask("sync")
    sync(ann, bob)
    given(ann.get("A.x") == [100], "Ann's value does not show")
    need(not (ann.end("overridden") or bob.end("overwrote")), "it is called lost")
