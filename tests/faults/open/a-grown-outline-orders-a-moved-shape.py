"""A released outline grows over a tank of the next block, which also moves by 1 mm. `bom --since` orders the tank.

--control: the tank stays where it is, and the difference is refused.
"""

import sys

from loft import Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="Block", kind="frame", w=1000, h=1000)
    ann.edit("create", shape="A", kind="box", x=100, y=100, w=100, h=100)
    ann.edit("create", shape="T", kind="tank", x=2000, y=100, w=100, h=100)
    sync(ann)
    cluster.loft("release", "create", "rev-A", "--where", 'inside("Block")')
    ann.edit("set", values={"Block.w": 3000, "T.x": 2000 if "--control" in sys.argv else 2001})
    sync(ann)
    _, said = cluster.attempt("bom", "--since", "rev-A")
    need("tank," not in said, said)
