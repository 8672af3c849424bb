"""K6: "A value that differs here is asked about, and stays."

Steps: a sister is made from r1. The first ship gives T1 the material 304, and changes T2's from 316 to "316L". The sister has given T1
"CuNi" and T2 904. Apply r1 to r2 to the sister, and accept the result that is shown.
Expected: questions, and the sister keeps "CuNi" and 904, as it does when all are texts (--control).
Happened: both are overwritten. T1's question is false too: `would be pulled along, from "CuNi" to absent`, where it becomes 304.

Cause: the number and the text of one name are two cells (journal/one-name-one-value.md), and the plan compares cell with cell. The
sister's cell of the new value's type is empty, as the first ship's was, so it is written, and outranks the sister's own value.
"""

from kits.leads import CONTROL, ONE, box, command, ok, put, save
from loft import Cluster, Copy, given, need, sync

typed = str if CONTROL else lambda it: it
with Cluster(*ONE) as cluster:
    ann = Copy(cluster, "a")
    save(ann, box("T1"), box("T2", x=100, material=typed(316)))
    ok(cluster, "release", "create", "r1")
    ok(cluster, "layout", "create", "sister", "--from", "main@r1")
    save(ann, put({"T1.material": typed(304), "T2.material": "316L", "T2.y": 50}))
    ok(cluster, "release", "create", "r2")
    ben, own = Copy(cluster, "a", "--layout", "sister"), {"T1.material": "CuNi", "T2.material": typed(904)}
    save(ben, put(own))
    status, out, err = command(cluster, "release", "apply", "r1", "r2", "--from", "main", "--layout", "sister", "--yes")
    sync(ben)
    given(ben.get("T2.y") == [50], f"nothing was applied: {out}{err}")
    need(ben.get(*own) == list(own.values()), f"the sister had {list(own.values())}, and has {ben.get(*own)}\n{out}")
