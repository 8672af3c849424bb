"""Under `loft serve`, a crash of `main`'s server ends another layout's. --control runs both under a machine."""

import os
import signal
from pathlib import Path

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1", *["--machines", "1"] * CONTROL) as cluster:
    mains = cluster.pids("a-1")[-1]
    given(b"serve" in Path(f"/proc/{mains}/cmdline").read_bytes(), "no server of main")
    cluster.loft("layout", "create", "hull")
    ann = Copy(cluster, "a", "--layout", "hull")
    ann.edit("create", shape="A", kind="box")
    sync(ann)
    os.kill(mains, signal.SIGKILL)
    ann.find(lambda _: False, 3)
    need(ann.saved(ann.edit("set", values={"A.x": 1}), 10), "the other layout saves nothing")
