"""Deleting one bulkhead switches off a frozen pump's clearance from another. That one can then be moved through it, and the thaw throws the pump.

Promise: "A freeze of U holds the bulkhead too, even if the bound is slack. Removing one of several bounds is refused until the thaw" (relations.md).
Steps, one person: U.x >= C.right + 600, U.x >= A.right + 600. Freeze U. Moving C is refused. Delete A. Move C by 3,000. Thaw.
Expected: the deletion or the move is refused. Happened: both are applied. A `check` problem shows, and after the thaw a server moves U by 2,700.
Cause: `note_deletion` passes is_asked = false, so `carry_out` (authoring/src/draft/formulas.rs) returns Ok for a frozen anchor, though the
deletion has taken the shared formula, and with it the freeze's hold on C. With --control A is not deleted.
"""

from kits.relations import CONTROL, Yard, rest
from loft import need, sync

with Yard() as yard:
    ann = yard.person("ann", "a")
    ann.box("A", 0), ann.box("C", 2000, 500), ann.box("U", 3000, 900)
    ann.relate("one", "U.x >= C.right + 600"), ann.relate("two", "U.x >= A.right + 600")
    sync(ann), ann.loft("freeze", "f", "--where", "id = U"), sync(ann)
    if not CONTROL:
        print(ann.ask("delete", shape="A"))
    rest(ann)
    print(ann.ask("move", shapes=["C"], dx=3000))
    sync(ann), ann.loft("thaw", "f"), rest(ann)
    need(ann.get("C.x", "U.x") == [2000, 3000], f"C and U are at {ann.get('C.x', 'U.x')}")
