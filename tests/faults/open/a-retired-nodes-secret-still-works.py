"""The cluster file that a retired server was started with still opens the layout.

With --control its secret is a wrong one.
"""

import json
import subprocess
from pathlib import Path

from loft import CONTROL, LOFT, Cluster, need

with Cluster("--sites", "1", "--servers", "4") as cluster:
    file, old = cluster.dir / "retired.json", json.loads(Path(cluster.file).read_text())
    file.write_text(json.dumps(old | {"secret": old["secret"][::-1]} if CONTROL else old))
    cluster.loft("cluster", "retire", "a-4")
    export = subprocess.run([LOFT, "export", "--cluster", file], capture_output=True, check=False)
    need(export.returncode != 0, "the retired server's secret exports the layout")
