"""A space in the heading `attribute: NAME` becomes part of the name, so a list's field welds and specifications are not used, with no warning.

Promise: a new attribute is made by the heading `attribute:NAME`, and headings are read "in any case and with any punctuation" (import-and-export.md).
Steps: import `id,attribute: field_welds`, or the same with a space at its end, with 1200 for a specified pipe of 3,000.
Expected: the pipe is cut into 1,199 and 1,799, as it is under `field_welds ` with no prefix. Or the import remarks on the name.
Got: "updated 1 value", status 0. The pipe is cut as one piece of 3,000. The only sign is the quotes in the table of changes: `P1.' field_welds'`.
`attribute: spec` likewise makes ` spec`, even where other pipes have `spec`.

Cause: parts/table.rs `further` trims a plain heading, and not what follows the prefix.

--control: the heading has no space.
"""

from kits.reports import CONTROL, Desk, finish, judge, run

with Desk() as desk:
    for heading in ["attribute:field_welds"] if CONTROL else ["attribute: field_welds", "attribute:field_welds "]:
        desk.layout(run("P", [(0, 0, 0), (3000, 0, 0)]))
        (desk.dir / "parts.csv").write_text(f"id,{heading}\nP1,1200\n")
        done = desk.loft("import", "parts.csv", "--into", "ship.jsonl", "-o", "ship.jsonl")
        cuts = [it["length_mm"] for it in desk.rows("--cuts")]
        is_told = done.returncode or any(
            it.startswith("- ") and "field_welds" in it for it in (done.stdout + done.stderr).splitlines()
        )
        judge(repr(heading), cuts == ["1199", "1799"] or is_told and not CONTROL, cuts)
finish()
