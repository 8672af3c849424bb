"""Two concurrent edits can give a shape over 255 attributes, and the layout's export then cannot be imported.

Only an author checks that limit, and an import is one. --control makes only one of the edits.
"""

import subprocess
import sys

from loft import LOFT, Cluster, Copy, need, run, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, bob, file = Copy(cluster, "a"), Copy(cluster, "a"), cluster.dir / "ship.jsonl"
    ann.edit("create", shape="P1", kind="pump")
    sync(ann, bob)
    bob.ask("offline")
    ann.edit("set", values={f"P1.motor{n}": n for n in range(130)})
    if "--control" not in sys.argv:
        bob.edit("set", values={f"P1.casing{n}": n for n in range(130)})
    bob.ask("online")
    sync(ann, bob)
    run(LOFT, "export", "--cluster", cluster.file, "-o", file)
    done = subprocess.run([LOFT, "import", file, "-o", file], capture_output=True, text=True, check=False)
    need(done.returncode == 0, done.stderr.strip())
