"""G1: the activity lists each gesture with all that it did.

Steps: import a part list that changes the part numbers of A and B, and the bore of P. Nothing changes its place.
Expected: a row that says that values were set, of A, B and P.
Happened: "moved A". A has not moved, and B and P are not mentioned. --control leaves the bore out of the list.

Cause: a bore counts as a size, so the change has `moved: 1`. `words` (crates/activity/src/words.rs) takes its verb from that count, and its shape from the
first that the change altered in any way.
"""

import re

from kits.leads import CONTROL, ONE, box, last_change, ok, save
from loft import Cluster, Copy, given, need, sync

with Cluster(*ONE) as cluster:
    ann, path = Copy(cluster, "a"), cluster.dir / "parts.csv"
    save(
        ann, box("A"), box("B", x=50), {"op": "create", "shape": "P", "kind": "pipe", "x1": 100, "x2": 900, "bore": 50}
    )
    path.write_text("id;part;bore\nA;KW-1;\nB;KW-2;\n" + ("" if CONTROL else "P;;65\n"))
    ok(cluster, "import", path, "--yes")
    sync(ann)
    given(ann.get("A.x", "A.y", "A.w", "A.h", "A.part") == [0, 0, 10, 10, "KW-1"], "the list was not imported")
    row = ok(cluster, "activity").splitlines()[1]
    print(row, last_change(cluster))
    need(not re.search(r"moved .*\b[AB]\b", row), row)
