"""A hidden import gives an older shape a new attribute of 0, which nobody wrote, until its verdict.

A large import at a cut-off site has `O.mass := I3.w * 2`. With --control the formula is on a shape of its own.
"""

import json
import time

from loft import CONTROL, LOFT, Cluster, Copy, given, need, sync, until

with Cluster("--sites", "3", "--servers", "1", "--allow-faults") as cluster:
    ann = Copy(cluster, "c")
    ann.edit("create", shape="O", kind="box", w=10, h=10)
    sync(ann)
    lines = [{"shape": f"I{n}", "kind": "box", "x": 20 * n, "y": 500, "w": 10, "h": 10} for n in range(40000)]
    lines.append({"constraint": "mass", "eq": f"{'I4' if CONTROL else 'O'}.mass := I3.w * 2"})
    path, log = cluster.dir / "large.jsonl", cluster.dir / "import.log"
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    cluster.cut(("c", "a"), ("c", "b"))
    time.sleep(1)
    argv = [LOFT, "import", path, "--cluster", cluster.file, "--site", "c"]
    cluster.spawn(argv, stderr=cluster.enter_context(log.open("w")))
    until(lambda: "waiting for the verdicts" in log.read_text(), "the import was not saved")
    time.sleep(3)
    given(ann.get("I3.w") == [None], "the import shows")
    found = ann.ask("find", where="mass = 0")["shapes"]
    need(ann.get("O.mass") == [None], f"it is hidden, but O.mass is {ann.get('O.mass')}, and `mass = 0` finds {found}")
