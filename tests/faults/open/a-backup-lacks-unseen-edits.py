"""The last site's backup lacks an edit that it has saved `unseen`. --control saves the edit in the usual way."""

from api import Api
from loft import CONTROL, Cluster, Copy, given, need, sync, until

with Cluster("--sites", "2", "--servers", "1", "--allow-faults") as cluster:
    ann, a, b = Copy(cluster, "b"), Api(cluster, "a-1"), Api(cluster, "b-1")
    until(lambda: all(it.ok("status").get("level") for it in (a, b)), "the cluster has no level")
    ann.edit("create", shape="A", kind="box")
    sync(ann)
    if not CONTROL:
        cluster.cut(("a", "b"))
        until(lambda: not a.ok("status")["server"]["reachable"], "the cut does not hold")
        b.edit("create", shape="B", kind="box")
        until(lambda: ann.ask("digest")["digest"] == b.ok("digest")["digest"], "the copy does not see it")
    cluster.kill("b-1")
    given(ann.saved(ann.edit("set", values={"A.x": 7})), "the edit is not saved")
    cluster.attempt("backup", "create", cluster.dir / "backup")
    with Cluster("--sites", "1", "--servers", "1", "--restore", cluster.dir / "backup") as restored:
        need(Copy(restored, "a").get("A.x") == [7], "the backup lacks an edit that its own site had saved")
