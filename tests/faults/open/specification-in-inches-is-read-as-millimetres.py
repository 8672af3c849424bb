"""A specification that says it is in inches or metres, anywhere but in its headings or right under them, is read as millimetres.

Promise: "A figure that reads two ways, another unit, or two rows for one bore stop the import" (fabrication.md).
Steps: a supplier's table has DN, OD 2.375 and a 90 degree elbow of 3, and says "All dimensions in inches" above or below. Or its row of units
is above the headings, or has inch marks, or a column `unit` says `in`. Import it, and cut an L of 3,000 and 2,000.
Expected: the import is refused, as it is when a row under the headings says `in`. Or the cuts are 2,922.2 and 1,922.2.
Got: status 0, and no problem. The cuts are 2,996.937 and 1,996.937, each 75 mm too long. With the unit above the headings nothing at all is said.
With the others it is a "remark" or an unread column. Loft also takes an outside diameter of 2.375 at bore 50, and an elbow of 1.219 at bore 800,
which is 1,219 from a sheet with thousands marks.

Cause: parts/specs.rs `read` skips the rows above the headings unread, and looks in a remark only for a cell that is exactly one of OTHER_UNITS.
`read_row` asks whether a figure is likely only of `gap`, `stock` and `spool`. A take-out that is less than half the bore cannot be.

--control: the same tables, in millimetres.
"""

import loft
from kits.reports import CONTROL, Desk, finish, judge, run

HEAD = "DN,OD,90° elbow,gap"
unit, short, mark, row = (
    ("millimetres", "mm", "mm", "50,60.3,76.2,1.588") if CONTROL else ("inches", "in", '""""', "50,2.375,3,0.0625")
)
CASES = {
    "a title": f"Class 150. All dimensions in {unit}\n{HEAD}\n{row}\n",
    "units above the headings": f",{short},{short},{short}\n{HEAD}\n{row}\n",
    "a footnote": f"{HEAD}\n{row}\nAll dimensions are in {unit}\n",
    "marks under the headings": f"{HEAD}\n,{mark},{mark},{mark}\n{row}\n",
    "a column of units": f"{HEAD},unit\n{row},{short}\n",
}
if not CONTROL:
    CASES["a title that says metres"] = f"Dimensions in metres\n{HEAD}\n50,0.060,0.076,0.002\n"
with Desk() as desk:
    for case, table in CASES.items():
        done = desk.layout(run("P", [(0, 0, 0), (3000, 0, 0), (3000, 2000, 0)]), table)
        loft.given(not CONTROL or done.returncode == 0, done.stderr)
        cuts = [] if done.returncode else [float(it["length_mm"]) for it in desk.rows("--cuts")]
        judge(
            case, all(abs(got - want) < 1 for got, want in zip(cuts, (2922.2, 1922.2), strict=False)), cuts or "refused"
        )
finish()
