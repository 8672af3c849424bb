"""A stored copy may be the last to have a colleague's edit. A new run on its folder replaces it without a word.

With --control the copy is still running when the site is abandoned, and so is rescued.
"""

from pathlib import Path

from loft import CONTROL, Cluster, Copy, given, need, sync, until

with Cluster("--servers", "1", "--allow-faults") as cluster:
    folder = cluster.dir / "laptop"
    author, laptop = Copy(cluster, "c"), Copy(cluster, "c", "--dir", folder)
    sync(author, laptop)
    cluster.cut(("c", "a"), ("c", "b"))
    until(lambda: "cut off from a-1, b-1" in cluster.attempt("status", "--no-digests")[1], "c is not cut off", 120)
    made = author.edit("create", shape="OnlyAtC", kind="box", x=7)
    saved = author.wait(lambda e: e.get("id") == made and e["event"] == "saved")
    given(not saved.get("elsewhere"), "another site has saved it")
    author.end()
    until(lambda: laptop.get("OnlyAtC.x") == [7], "the laptop has not seen it", 120)
    if not CONTROL:
        laptop.end()
    cluster.power_off("c-1")
    cluster.loft("cluster", "abandon-site", "c", "--yes")
    if not CONTROL:
        laptop = Copy(cluster, "a", "--dir", folder)
    until(lambda: laptop.get("OnlyAtC.x") == [None], "the laptop has not reloaded", 120)
    files = [Path(e["path"]).read_text() for e in laptop.events if e["event"] == "rescued"]
    need(any("OnlyAtC" in file for file in files), "the last copy of a saved edit is gone, and nobody is told")
