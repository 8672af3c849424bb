"""A bound that is removed on a branch pushes there again, for good, once a colleague adds another live. Its shape jumps, and the preview is false.

Promise: removing a relation removes all of it, and moves nothing; such a bound stops pushing about 5 s after the edits meet.
Steps: U.x >= C.right + 600, with U at 3,000. On a branch, remove it. Live, add U.x <= B.right + 6000.
Expected: on the branch U is at 3,000, with no problem. Happened: it is at 2,700 with two problems, for as long as the branch lasts. Publishing
asks whether U.x may become 2,700, and seconds after `--yes` a server puts it at 3,000.
Cause: the step replays `wanted_x = absent` and the uncheck over the colleague's formula. Only the arbiter repairs, and only the live layout.
With --control nothing is added live.
"""

from kits.relations import CONTROL, Yard, rest
from loft import need, sync

with Yard() as yard:
    ann = yard.person("ann", "a")
    ann.box("B", 1000), ann.box("C", 2000, 500), ann.box("U", 3000, 900)
    ann.relate("one", "U.x >= C.right + 600")
    sync(ann), ann.loft("branch", "create", "w")
    bob = yard.person("bob", "b", "--branch", "w")
    bob.edit("remove", constraint="one"), sync(bob, ann)
    if not CONTROL:
        ann.relate("two", "U.x <= B.right + 6000")
    rest(ann, bob, seconds=15)
    need(bob.get("U.x") == [3000] and not bob.problems(), f"U is at {bob.get('U.x')}; {bob.problems()}")
