"""A second table in a specification, whose headings are in another order, is read under the first table's headings.

Promise: a specification "is read as a part list is" (fabrication.md), and there "A file has one table": a second one is refused or held back.
Steps: the small bores are under `DN,tee,flange,gap`, and after an empty row the large ones are under `DN,flange,tee,gap`. Import it.
Expected: it is refused, with the line, or bore 80 has a flange of 69.9 and a tee of 86.
Got: status 0. The second headings are "only a remark", and bore 80 has a flange of 86 and a tee of 69.9. A pipe of 3,000 with a flange at each
end is cut to 2,824, and not 2,856.2. Headings that have a digit, as `elbow90` has, are refused, but as "the bore  is not a length".

Cause: parts/specs.rs `read` takes any row with no digit for a remark, and does not ask `is_headings` of it.

--control: the second table has the first's order.
"""

import loft
from kits.reports import CONTROL, Desk, finish, fitting, judge, run

second = "DN,tee,flange,gap\n80,86,69.9,2\n" if CONTROL else "DN,flange,tee,gap\n80,69.9,86,2\n"
with Desk() as desk:
    lines = (
        run("P", [(0, 0, 0), (3000, 0, 0)], 80)
        + fitting("F1", "flange", "P1", 0, w=50)
        + fitting("F2", "flange", "P1", 2950, w=50)
    )
    done = desk.layout(lines, "DN,tee,flange,gap\n50,64,63.5,2\n\n" + second)
    loft.given(not CONTROL or done.returncode == 0, done.stderr)
    cuts = [] if done.returncode else [it["length_mm"] for it in desk.rows("--cuts")]
    judge("the cut", cuts in ([], ["2856.2"]), cuts or "refused")
finish()
