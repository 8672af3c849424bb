"""Any editor can discard a colleague's branch with its saved work, unasked. With --control a viewer tries."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    anns = cluster.add_user("ann")
    cluster.loft("branch", "create", "aft", file=anns)
    ann = Copy(cluster, "a", "--branch", "aft", file=anns)
    ann.edit("create", shape="Pump", kind="box"), sync(ann)
    cluster.attempt("branch", "discard", "aft", file=cluster.add_user("ben", "viewer" if CONTROL else "editor"))
    _, said = cluster.attempt("branch", "compare", "aft", file=anns)
    need("Pump" in said, f"her work is gone: {said}")
