"""With two of a site's three servers dead, `sync` waits at every site. --control kills one."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster() as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="A", kind="box")
    sync(ann)
    cluster.power_off(*["c-3"] if CONTROL else ["c-2", "c-3"])
    need(ann.ask("sync", timeout_ms=15_000)["event"] == "synced", "seven servers of nine gave no `synced` in 15 s")
