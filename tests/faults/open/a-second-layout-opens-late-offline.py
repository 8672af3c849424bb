"""With silent servers, `loft client --layout hull --dir` takes 10 s to open its stored copy, and not the promised 3.

It first asks every machine where that layout is. --control opens `main`.
"""

import time

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--machines", "3") as cluster:
    cluster.loft("layout", "create", "hull")
    flags = "--layout", "main" if CONTROL else "hull", "--dir", cluster.dir / "laptop"
    laptop = Copy(cluster, "a", *flags)
    sync(laptop)
    laptop.end()
    with cluster.paused(*cluster.nodes):
        began = time.monotonic()
        Copy(cluster, "a", *flags)
        took_s = time.monotonic() - began
    need(took_s < 6, f"it opened after {took_s:.0f} s")
