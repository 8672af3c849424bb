"""A draw.io export leaves out every row of every specification, without a word, so it does not import back as it was.

Promise: "Importing an export gives exactly the same values; by draw.io too, with constraints and checks", and
import-and-export.md: a `drawio` file "imports back with the same values, constraints and checks". fabrication.md says that
each row is a shape, and that a part's layout file has the rows that its pipes are cut by. Nothing excepts draw.io.

Steps: a layout has an elbow of two pipes with the specification CS150, which has one row. `loft export -o plant.drawio`,
and `loft import` that into a new layout. The control does the same with a layout file.

Expected: the same cut list in both layouts. Or the export says that it has left something out.
Happened: the export exits with 0 and says nothing, and so does the import. The new layout has the pipes, with `spec`, and
no row, so every length is `#error`. If the layout that takes it has another CS150, the pipes are cut by that, unasked.

Cause: crates/exchange/src/export/drawio.rs writes only shapes that have a figure, and crates/drawing/src/figure.rs gives
rows none. They are not counted as `left_out` either.
"""

import json
import sys

from kits.clients import CONTROL, command
from loft import Cluster, given, need

with Cluster("--sites", 1) as cluster:
    pipe = {"kind": "pipe", "bore": 50, "spec": "CS150"}
    lines = [
        {"shape": "P", "x2": 3000, "start_open": "test"} | pipe,
        {"shape": "Q", "x1": 3000, "x2": 3000, "y2": 2000, "end_open": "test"} | pipe,
        {"constraint": "c1", "eq": "Q.x1 = P.x2"},
        {"constraint": "c2", "eq": "Q.y1 = P.y2"},
    ]
    (cluster.dir / "plant.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
    (cluster.dir / "spec.csv").write_text("bore,elbow90,gap\n50,76,2\n")
    for argv in ("import", "plant.jsonl"), ("spec", "import", "CS150", "spec.csv"), ("layout", "create", "other"):
        done = command(cluster, *argv)
        given(done.returncode == 0, done.stderr)
    file = "out.jsonl" if CONTROL else "out.drawio"
    exported = command(cluster, "export", "-o", file)
    if exported.returncode == 3 and exported.stderr.strip():
        sys.exit(0)
    imported = command(cluster, "import", "--layout", "other", file)
    given(exported.returncode == imported.returncode == 0, exported.stderr + imported.stderr)
    before, after = [command(cluster, "bom", "--cuts", "--layout", it).stdout for it in ("main", "other")]
    given("2922" in before, before)
    need(before == after, f"the export said {exported.stderr!r}, and the cut list went from\n{before}to\n{after}")
