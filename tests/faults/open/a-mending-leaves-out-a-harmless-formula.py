"""A mending leaves out a formula on another freeze's shape, though that gives the value which the shape has.

With --control the other shape is not frozen.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, laptop = Copy(cluster, "a"), Copy(cluster, "a")
    for shape in "AN":
        ann.edit("create", shape=shape, kind="box")
    ann.edit("define", constraint="c", eq="N.x := A.x")
    sync(ann, laptop)
    laptop.ask("offline"), laptop.edit("delete", shape="A")
    ann.edit("freeze", freeze="aft", shapes=["A"]), sync(ann)
    laptop.ask("online"), sync(laptop, ann)
    if not CONTROL:
        ann.edit("freeze", freeze="fore", shapes=["N"]), sync(ann)
    _, said = cluster.attempt("mend", "aft")
    sync(ann)
    given(ann.get("A.x") == [0], f"not mended: {said}")
    need("N.x := A.x" in cluster.loft("export"), f"the formula is gone: {said.splitlines()[-1]}")
