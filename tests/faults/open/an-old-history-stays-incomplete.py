"""A history that forgot edits before 0.3.0 cannot list how an old shape's constraints ended.

--control asks about a new shape.
"""

import json
import shutil
from pathlib import Path

from loft import CONTROL, LOFT, Cluster, Copy, given, need, sync

SAMPLE = Path(__file__).resolve().parents[3] / "crates/loft/tests/stored/0.1.0"

with Cluster("--sites", "1", "--servers", "1") as cluster:
    cluster.power_off("a-1")
    nodes, file = json.loads((SAMPLE / "nodes.json").read_text()), cluster.dir / "old.json"
    nodes["nodes"][0]["address"] = cluster.nodes["a-1"]["address"]
    file.write_text(json.dumps(nodes))
    folder = shutil.copytree(SAMPLE / "data", cluster.dir / "old")
    cluster.spawn([LOFT, "serve", "--cluster", file, "--name", "a-1", "--dir", folder])
    ann = Copy(cluster, "a", file=file)
    ann.edit("create", shape="New", kind="box")
    sync(ann)
    status, said = cluster.attempt("history", "New" if CONTROL else "Valve", file=file)
    need("did not record how every constraint" not in said, "the history may lack the ends of its constraints")
    given(status == 0, said)
