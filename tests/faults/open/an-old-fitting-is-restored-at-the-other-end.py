"""A valve from before 0.6.0 is restored at the other end of a pipe whose mirror was not counted. --control has no mirror."""

from loft import CONTROL, Cluster, Copy, need, sync

RIDE = "V.cx := max(min(P.x1, P.x2) + V.w / 2, min(max(P.x1, P.x2) - V.w / 2, (P.x1 + P.x2) / 2 + V.dx))"

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="P", kind="pipe", x2=1000, bore=50, start_open="feed", end_open="feed")
    ann.edit("create", shape="V", kind="valve", w=60, h=40, dx=-200, sits_on="P")
    ann.edit("define", constraint="along", eq=RIDE)
    ann.edit("define", constraint="across", eq="V.cy = P.y1", adjust=["V.y"]), sync(ann)
    cluster.loft("release", "create", "rev-A")
    before = cluster.loft("bom", "--cuts")
    ann.edit("delete", shape="V")
    if not CONTROL:
        ann.edit("set", values={"P.x1": 1000, "P.x2": 0})
    sync(ann)
    cluster.loft("release", "restore", "rev-A", "--where", "id = V")
    need(cluster.loft("bom", "--cuts") == before, "the pieces on either side of the valve have changed places")
