"""V11, B7: of two turns at once one should stand whole. Here the places are one turn's, and the check is the other's.

Steps: C stands right of A, untied, with the check `C.x >= A.right + 600`. Ann and Ben each turn the pair, in opposite ways, as the
editor does: one batch moves C and replaces the check. Ann's is made first and arrives first.
Expected: a layout that one of them made, in which the check holds.
Happened: C is where Ben put it, and the check is Ann's, so it fails. It is not silent: the failing check is a problem.
--control has Ben's arrive first.

Cause: writes go by priority, and rival checks by the order of judging (journal/bugs/two-turns-and-two-sets-of-checks.md).
"""

from kits.leads import CONTROL, ONE, box, ok, problems, put, save
from loft import Cluster, Copy, given, need, sync

with Cluster(*ONE) as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a")
    check = lambda rule: {"op": "check", "check": "k", "rule": rule}
    save(ann, box("A"), box("C", x=1000), check("C.x >= A.right + 600"))
    sync(ben)
    for who, y, rule in [(ann, 1000, "C.y >= A.bottom + 600"), (ben, -1000, "A.y >= C.bottom + 600")]:
        who.ask("offline")
        who.edit("batch", edits=[put({"C.x": 0, "C.y": y}), {"op": "remove", "check": "k"}, check(rule)])
        given(not problems(who), "a turn breaks its own check")
    for who in [ben, ann] if CONTROL else [ann, ben]:
        who.ask("online")
        sync(who)
    sync(ann, ben)
    need(not problems(ann), f"{problems(ann)}:\n{ok(cluster, 'export')}")
