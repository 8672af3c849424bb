"""While a site is cut off, its folder grows past its budget. --control makes the same edits with no cut."""

import contextlib
import os
import time

from loft import CONTROL, Cluster, Copy, given, need, sync

BUDGET_MIB = 64


def mib_in(folder):
    while True:
        with contextlib.suppress(FileNotFoundError):
            return sum(it.stat().st_size for it in os.scandir(folder)) >> 20


with Cluster("--servers", "1", "--allow-faults", "--disk-budget-mb", BUDGET_MIB) as cluster:
    ann, folder = Copy(cluster, "a"), cluster.nodes["a-1"]["dir"]
    ann.edit("create", shape="A", kind="box")
    sync(ann)
    if not CONTROL:
        cluster.cut(("a", "b"), ("a", "c"))
    for _ in range(BUDGET_MIB + 16):
        given(ann.saved(ann.relabel("A", mib=1)), "not saved")
    deadline = time.monotonic() + 10
    while mib_in(folder) > BUDGET_MIB and time.monotonic() < deadline:
        time.sleep(0.2)
    need(mib_in(folder) <= BUDGET_MIB, f"one shape's folder has {mib_in(folder)} MiB, with a budget of {BUDGET_MIB}")
