"""X14: "Rows below what may be a second table are held back and offered", and import-and-export.md: "A file has one table".

Steps: import a part list `id,part` whose second table, right below it, is headed `Deck 2,Coating`.
Expected: the list is refused, or the rows below that heading are held back.
Happened: exit status 0, and V2's part number KW-2 is replaced by its coating, "epoxy". Only the heading is reported, as a missing shape.
--control has the heading `Deck,Coating`, with no digit, and those rows are held back.

Cause: crates/exchange/src/parts/merge.rs takes a row that names no shape for a heading only if its id has no digit or an empty row is above it
(journal/bugs/a-second-table-with-a-title.md).
"""

from kits.leads import CONTROL, ONE, box, command, save
from loft import Cluster, Copy, need, sync

with Cluster(*ONE) as cluster:
    ann, path = Copy(cluster, "a"), cluster.dir / "parts.csv"
    save(ann, box("V1", part="old"), box("V2", part="KW-2"))
    path.write_text(f"id,part\nV1,KW-1\n{'Deck' if CONTROL else 'Deck 2'},Coating\nV2,epoxy\n")
    status, out, err = command(cluster, "import", path, "--yes")
    sync(ann)
    need(ann.get("V2.part") == ["KW-2"], f"V2.part is {ann.get('V2.part')}, with exit status {status}: {out}{err}")
