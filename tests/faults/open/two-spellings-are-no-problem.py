"""One tank has `Material` and another `material`, and no problem says so. --control spells both alike."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="A", kind="tank", material="steel")
    ann.edit("create", shape="B", kind="tank", x=900, **{"material" if CONTROL else "Material": "steel"})
    sync(ann)
    is_whole = "tank,,,2" in cluster.loft("bom", "--where", "material = steel")
    need(is_whole or "Material" in cluster.attempt("problems")[1], "the bill has one tank, and there is no problem")
