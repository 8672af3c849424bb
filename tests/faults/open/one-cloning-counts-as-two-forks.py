"""One cloning of a busy client counts as two forks, of the three that bar its user from saving for an hour.

A race. The twins go on editing while the first fork is looked into. With --control each makes one edit.
"""

import os
import time
from unittest import mock

from loft import CONTROL, Cluster, Copy, given, need, run, sync

# Gives two processes the same random numbers, as two clones of a virtual machine have.
SAME_RANDOM_NUMBERS = """
long getrandom(unsigned char *out, unsigned long size, unsigned flags) {
    unsigned long state = 0x9e3779b97f4a7c15u + size;
    for (unsigned long i = 0; i < size; i++) out[i] = (state = state * 6364136223846793005u + 1) >> 56;
    return size;
}"""

with Cluster("--servers", "1", "--wan-ms", "40") as cluster:
    source, library = cluster.dir / "twin.c", cluster.dir / "twin.so"
    source.write_text(SAME_RANDOM_NUMBERS)
    run("cc", "-shared", "-fPIC", "-o", library, source)
    ann, admin = cluster.add_user("ann"), Copy(cluster, "c")
    for shape in "AB":
        admin.edit("create", shape=shape, kind="box")
    sync(admin)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        twins = {"A": Copy(cluster, "a", file=ann), "B": Copy(cluster, "b", file=ann)}
    for step in range(1 if CONTROL else 100):
        for shape, twin in twins.items():
            twin.ask("set", values={f"{shape}.x": step + 1})
        time.sleep(0.05)
    for twin in twins.values():
        twin.ask("sync", timeout_ms=5000)
        twin.process.kill()
    admin.ask("sync", timeout_ms=15_000)
    forks = (cluster.dir / "data/a-1.log").read_text().count("sent different edits")
    given(forks, "the twins did not fork")
    need(forks == 1, f"one cloning is recorded as {forks} forks")
