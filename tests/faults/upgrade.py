"""Upgrades a cluster of the last release, node by node and under load. scripts/test-upgrade runs it.

LOFT_OLD is that release's program, and LOFT_NEW this one. LOFT is where each is installed in turn.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from api import Api
from loft import LOFT, Cluster, Copy, install, need, run, sync, until

SITES = "abc"


def save(copy, op, **fields):
    need(copy.saved(copy.edit(op, **fields), 120), f"{op} {fields} was not saved")


def keep_editing(copy, site, is_over):
    """Gives the shapes that it was told are saved. Each has its number as its `x`."""
    for n in itertools.count():
        if is_over.is_set():
            return {f"{site}{it}.x": it for it in range(n)}
        save(copy, "create", shape=f"{site}{n}", kind="box", x=n)
        time.sleep(0.01)


def fill(cluster):
    copy = Copy(cluster, "a")
    for x, shape in enumerate("ABFT"):
        save(copy, "create", shape=shape, kind="box", x=1000 * x)
    save(copy, "define", constraint="gap", eq="B.x = A.x + 1000")
    copy.end()
    cluster.loft("freeze", "block", "--where", "id = F")
    cluster.loft("comment", "add", "--shape", "A", "Too low")
    cluster.loft("branch", "create", "aft")
    branch = Copy(cluster, "b", "--branch", "aft")
    save(branch, "create", shape="OnBranch", kind="box", x=1)
    save(branch, "set", values={"OnBranch.x": 2})
    branch.end()
    cluster.loft("release", "create", "rev-A")
    cluster.loft("layout", "create", "hull")
    Api(cluster, layout="hull").edit("create", shape="Keel", kind="box")
    cluster.loft("backup", "create", cluster.dir / "old.loftbackup")

    laptop = Copy(cluster, "c", "--dir", cluster.dir / "laptop")
    sync(laptop)
    laptop.ask("offline")
    laptop.edit("set", values={"T.x": 77})
    laptop.end()
    until(lambda: cluster.attempt("status", "--layout", "hull")[1].count("resting") == 9, "hull does not rest", 120)


def work_on_both_programs(cluster, old):
    """What is new must wait for the level, or the old client would stop or come to another layout."""
    new = Copy(cluster, "a")
    gap = [{"op": "remove", "constraint": "gap"}, {"op": "define", "constraint": "gap", "eq": "B.x = A.x + 500"}]
    save(new, "batch", edits=gap)
    branch = Copy(cluster, "a", "--branch", "aft")
    save(branch, "set", values={"OnBranch.y": 3})
    branch.end()
    sync(new, old)
    need(old.get("A.x", "B.x") == new.get("A.x", "B.x"), "the two programs solve a new gap differently")
    steps = [Api(cluster, node).ok("branches/aft", sync=True) for node in ("a-1", "b-1")]
    need(steps[0]["shapes"] == steps[1]["shapes"], f"the two programs read a branch differently: {steps}")
    need(not old.end("mismatch"), "the old client differed from its server")
    new.end()


def check(cluster, saved, release):
    laptop = Copy(cluster, "c", "--dir", cluster.dir / "laptop")
    cluster.loft("branch", "publish", "aft")
    copies = [laptop, *(Copy(cluster, site) for site in SITES)]
    sync(*copies)
    expected = saved | {"T.x": 77, "OnBranch.x": 2, "OnBranch.y": 3, "F.x": 2000}
    for copy in copies:
        wrong = {attr: it for attr, it in zip(expected, copy.get(*expected), strict=True) if it != expected[attr]}
        need(not wrong, f"saved values are wrong or gone: {wrong}")
    need(len({copy.ask("digest")["digest"] for copy in copies}) == 1, "the copies differ")
    need(laptop.ask("set", values={"F.x": 1}).get("reason") == "frozen", "the freeze does not hold")
    need("Too low" in cluster.loft("comment", "list"), "the comment is gone")
    need(cluster.loft("release", "export", "rev-A") == release, "the release has changed")
    need(list(Api(cluster, layout="hull").shapes()) == ["Keel"], "the resting layout has changed")
    run(LOFT, "backup", "verify", cluster.dir / "old.loftbackup")
    cluster.loft("backup", "restore", cluster.dir / "old.loftbackup", "--as", "before")
    need(cluster.loft("export", "--layout", "before") == release, "the old backup is not whole")
    until(lambda: cluster.attempt("status")[0] == 0, "the cluster is not well", 120)
    level = int(run(LOFT, "protocol"))
    need(all(Api(cluster, node).ok("status")["level"] == level for node in cluster.nodes), "the level is not raised")


install("LOFT_OLD")
with Cluster("--machines", "3", "--rest-after", "3s") as cluster, ThreadPoolExecutor() as pool:
    fill(cluster)
    release, old, is_over = cluster.loft("release", "export", "rev-A"), Copy(cluster, "b"), threading.Event()
    editors = [pool.submit(keep_editing, Copy(cluster, site), site, is_over) for site in SITES]
    try:
        install("LOFT_NEW")
        cluster.loft("cluster", "restart", "a-1", "a-2", "a-3", "c-1")
        work_on_both_programs(cluster, old)
        cluster.loft("cluster", "upgrade")
    finally:
        is_over.set()
    saved = {attr: x for editor in editors for attr, x in editor.result().items()}
    check(cluster, saved, release)
    print(f"Upgraded, with {len(saved)} edits saved meanwhile.")
