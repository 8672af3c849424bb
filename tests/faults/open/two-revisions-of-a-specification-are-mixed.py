"""Two revisions of a specification that are imported at once become a third, which nobody wrote, with no problem.

Promise: "Two people have imported it at once, with different figures" is a `spec` problem (docs/fabrication.md), and
an import replaces the specification of that name.
Steps: CS150 exists. Two sites are cut off from each other. Site a imports a list with short-radius elbows (51 for 76). Site
b imports a list that keeps the elbows, and has a gap of 4 for 2. The cut heals.
Expected: one of the two lists, or a `spec` problem.
Happened: the row has a's elbow and b's gap. P is cut at 2,945, where a's list gives 2,947 and b's 2,920. There is no problem
and nothing in the inbox. Each import exits with 3, and says only that not every site has answered.
Cause: `replacing` (crates/piping/src/spec.rs) writes only the cells that differ, so two imports merge cell by cell. Only
rows that both create are noticed.
With `--control` the sites are not cut off.
"""

import csv
import io
import time

import loft
from kits.shop import CONTROL, Shop

lists = {"a": "bore,elbow90,gap\n50,51,2\n", "b": "bore,elbow90,gap\n50,76,4\n"}
with Shop("--sites", "2", "--servers", "1", "--allow-faults", spec="bore,elbow90,gap\n50,76,2\n") as shop:
    shop.pipe("P", (0, 0), (3000, 0), start_open="tank")
    shop.pipe("Q", (3000, 0), (3000, 2000), "Q.x1 = P.x2", "Q.y1 = P.y2", end_open="sea")
    loft.sync(shop.copy, loft.Copy(shop, "b"))
    if not CONTROL:
        shop.cut(("a", "b"))
        time.sleep(2)
    for site, text in lists.items():
        (shop.dir / f"{site}.csv").write_text(text)
        done = shop.loft("spec", "import", "CS150", f"{site}.csv", "--site", site, sync=CONTROL)
        print(site, "exits with", done.returncode, (done.stdout + done.stderr).strip().splitlines()[-1])
    shop.cut()
    [row] = csv.DictReader(io.StringIO(shop.must("spec", "export", "CS150").stdout))
    figures, problems = (row["elbow90"], row["gap"]), shop.problems()
    print(
        f"elbow and gap {figures}; cuts {shop.cuts()}; problems {problems}; inbox:", shop.loft("inbox").stdout.strip()
    )
    loft.need(
        figures in [("51", "2"), ("76", "4")] or problems, "the specification is neither list, and nothing says so"
    )
