"""Whoever has a client's folder can read the layout, since it is not encrypted. --control forbids stored copies."""

from loft import CONTROL, Cluster, Copy, need, sync

LABEL = "Confidential-7Qx"

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, folder = Copy(cluster, "a"), cluster.dir / "laptop"
    ann.edit("create", shape="A", kind="box", label=LABEL), sync(ann)
    if CONTROL:
        cluster.loft("user", "stored-copies", "forbid")
    laptop = Copy(cluster, "a", "--dir", folder, file=cluster.add_user("ben", "viewer"))
    sync(laptop), laptop.end()
    plain = [it.name for it in folder.rglob("*") if it.is_file() and LABEL.encode() in it.read_bytes()]
    need(not plain, f"a colleague's label can be read in {plain}")
