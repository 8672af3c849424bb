"""A client folder with unsaved edits is refused under its layout's new name, as if that were another layout.

--control uses the old name, which still delivers them.
"""

from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1") as cluster:
    client = "client", "--site", "a", "--dir", cluster.dir / "folder", "--layout"
    cluster.loft("layout", "create", "hull")
    edit = {"op": "create", "shape": "V1", "kind": "valve"}
    _, said = cluster.attempt(*client, "hull", requests=[{"op": "offline"}, edit])
    given('"applied"' in said, said)
    cluster.loft("layout", "rename", "hull", "aurora")
    _, said = cluster.attempt(*client, "hull" if CONTROL else "aurora", requests=[{"op": "sync"}])
    need('"saved"' in said, said)
