"""A client folder's next run, at a site that is behind, shows the layout without the last run's saved edit.

It gives its stored copy up for that site's. --control has no cut.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "2", "--servers", "1", "--allow-faults") as cluster:
    flags = "--dir", cluster.dir / "laptop"
    laptop, colleague = Copy(cluster, "b", *flags), Copy(cluster, "a")
    laptop.edit("create", shape="V", kind="box")
    sync(laptop, colleague)
    if not CONTROL:
        cluster.cut(("a", "b"))
    given(laptop.saved(laptop.edit("move", shapes=["V"], dx=100)), "the move was not saved")
    if CONTROL:
        sync(laptop, colleague)
    laptop.end()
    shown = Copy(cluster, "a", *flags).get("V.x")
    need(shown == [100], f"the next run shows {shown}")
