"""`loft import` never returns if the file has a relation that holds already, such as one bore round a ring.

Promise: "`loft import` returns once saved and judged". relations.md says that `"restate":true` works in a layout file,
and that an equation which holds already "has only the check, and so gets no verdict".

Steps: import a file of three pipes with `B.bore = A.bore`, `C.bore = B.bore`, and `A.bore = C.bore` with "restate":true,
as in "One bore round a ring". The control leaves the last line out.

Expected: the command ends in a second or two, as `POST import` does for the same file.
Happened: the import is saved, judged and shown everywhere, and the command says "saved; waiting for the verdicts" for ever.
A script hangs, and whoever interrupts it and tries again is refused for duplicate ids.

Cause: crates/client/src/import.rs, `at_once`, waits until it has counted one verdict for each constraint line of the file
(`plan.report.constraints`), and not for each definition in the edit that it made.
"""

import contextlib
import json
import subprocess
import time

from kits.clients import CONTROL, Api
from loft import LOFT, Cluster, given, need

with Cluster("--sites", 1) as cluster:
    lines = [
        {"shape": name, "kind": "pipe", "y1": y, "y2": y, "x2": 1000, "bore": 50}
        for name, y in zip("ABC", (0, 500, 1000), strict=False)
    ]
    lines += [{"constraint": "c1", "eq": "B.bore = A.bore"}, {"constraint": "c2", "eq": "C.bore = B.bore"}]
    lines += [] if CONTROL else [{"constraint": "c3", "eq": "A.bore = C.bore", "restate": True}]
    (cluster.dir / "ring.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
    importer = cluster.spawn(
        [LOFT, "import", cluster.dir / "ring.jsonl", "--cluster", cluster.file], stdout=subprocess.DEVNULL
    )
    api = Api(cluster, "a-1")
    is_judged = lambda: api.call("constraints/c2", sync=True)[1].get("pending") is False
    given(any(time.sleep(0.5) or is_judged() for _ in range(120)), "the import did not show")
    with contextlib.suppress(subprocess.TimeoutExpired):
        importer.wait(30)
    need(
        importer.poll() is not None,
        "30 s after the import was settled and judged, loft import is still waiting for verdicts",
    )
    given(importer.returncode == 0, "the import failed")
