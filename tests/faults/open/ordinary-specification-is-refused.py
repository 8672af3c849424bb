"""A specification is refused for a stock of 6,000 with a thousands mark, or for a numbered footnote.

Promise: it is read "with any separator, title rows, decimal commas", and only "a figure that reads two ways" stops it (fabrication.md).
Steps: import a sheet whose stock is `"6,000"` beside an outside of 60.3, or `6.000` beside 60,3 with semicolons. Or one that ends with `1) Long radius`.
Expected: it is read. The other cells show the decimal mark, and a stock of 6 mm is one that Loft itself refuses. A footnote with no number is a remark.
Got: status 1, with "could have a decimal comma or a thousands comma", or "the bore 1) Long radius is not a length". Each names its line, and nothing is changed.

Cause: parts/bores.rs `check` never takes a mark for a thousands one. In parts/specs.rs `is_sentence` refuses what starts with a digit.

--control: there are no thousands marks, and the footnote has no number.
"""

from kits.reports import CONTROL, Desk, finish, judge, run

comma, point, number = ("", "", "") if CONTROL else (",", ".", "1) ")
CASES = {
    "thousands commas": f'DN,OD,elbow90,gap,stock\n50,60.3,76,2,"6{comma}000"\n',
    "thousands points": f"DN;OD;elbow90;gap;stock\n50;60,3;76;2;6{point}000\n",
    "a footnote": f"DN,OD,elbow90,gap,stock\n50,60.3,76,2,6000\n{number}Long radius,,,,\n",
}
with Desk() as desk:
    for case, table in CASES.items():
        done = desk.layout(run("P", [(0, 0, 0), (3000, 0, 0), (3000, 2000, 0)]), table)
        cuts = (
            done.stderr.strip().splitlines()[-1] if done.returncode else [it["length_mm"] for it in desk.rows("--cuts")]
        )
        judge(case, cuts == ["2922", "1922"], cuts)
finish()
