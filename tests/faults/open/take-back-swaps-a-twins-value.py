"""K3, K5: a take-back returns what the change deleted, and a restore gives the release's values and constraints.

Steps: Ann gives A the number `m` = 316 and defines `B.x := A.m + 100`. Ben, offline, later gives it the text "316L". So A.m is "316L",
and the equation reads `m~number`, a `twin`. Ann deletes B by mistake, and takes that back, accepting the result that is shown.
Expected: B and its equation are back and A.m is still "316L", or the take-back is refused, or it leaves A alone.
Happened: A.m, which the deletion did not change, becomes 316. Ben's saved "316L" is gone, and the equation is left out, as "A has no
attribute m~number". It does ask first, but falsely: `A.m would be pulled along, from "316L" to absent`. `release restore` does the same.
--control has Ben write a number.

Cause: the hidden cell stops showing with its equation, so the plan writes it again, and that write outranks its rival
(journal/one-name-one-value.md).
"""

from kits.leads import CONTROL, ONE, box, command, define, last_change, put, save
from loft import Cluster, Copy, given, need, sync

with Cluster(*ONE) as cluster:
    ann, ben, his = Copy(cluster, "a"), Copy(cluster, "a"), 304 if CONTROL else "316L"
    save(ann, box("A"), box("B", y=100))
    sync(ben)
    ben.ask("offline")
    save(ann, put({"A.m": 316}), define("c", "B.x := A.m + 100"))
    ben.edit("set", values={"A.m": his})
    ben.ask("online")
    sync(ben, ann)
    save(ann, {"op": "delete", "shape": "B"})
    given(ann.get("A.m") == [his], f"A.m is {ann.get('A.m')}")
    status, out, err = command(cluster, "take-back", last_change(cluster)["change"], "--yes")
    sync(ann)
    need(ann.get("A.m") == [his], f"A.m was {his!r}, and is {ann.get('A.m')}\n{out}{err}")
