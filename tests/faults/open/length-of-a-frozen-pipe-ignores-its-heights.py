"""`P.length`, typed while P is frozen, ignores P's heights for good: a relation is 2 m out, and no problem is listed.

Promise: `P.length` is the distance in space between a pipe's ends (fabrication.md); a relation that comes to be
untrue is a problem, and stops a release.

Steps, one person on a quiet cluster: a level pipe P of 3000 is frozen. Type Q.length = P.length for a new pipe Q, and
T.label := P.length & " mm". Thaw P, and raise its end by 4000, so that it is 5000 long.
Expected: the label says 5000 mm, and the relation holds or is listed as out by 2000 mm, as in the control, which types
the same just after the thaw.
Happened: the label says 3000 mm, Q is 3000 long, no problem is listed, and a release is made.

Cause: `measured_between` (crates/layout) leaves z1 and z2 out of the formula of a pipe that is frozen and has no
heights, "and so keeps to the height 0". The stored formula and check outlive the freeze.
"""

from kits.relations import CONTROL, Yard, rest
from loft import need, sync

with Yard() as yard:
    ann = yard.person("ann", "a")
    ends = {"kind": "pipe", "bore": 50, "start_open": "vent", "end_open": "vent"}
    ann.edit("create", shape="P", x1=0, y1=0, x2=3000, y2=0, **ends)
    ann.edit("create", shape="Q", x1=0, y1=1000, x2=1000, y2=1000, **ends)
    ann.box("T", 0, 2000)
    sync(ann)
    ann.edit("freeze", freeze="shop", shapes=["P"])

    def type_them():
        ann.relate("equal", "Q.length = P.length")
        ann.relate("text", 'T.label := P.length & " mm"')

    steps = [type_them, lambda: ann.edit("thaw", freeze="shop")]
    for step in reversed(steps) if CONTROL else steps:
        sync(ann)
        step()
    sync(ann)
    ann.edit("set", values={"P.z2": 4000})
    rest(ann, seconds=2)
    label, q1, q2 = ann.get("T.label", "Q.x1", "Q.x2")
    released = ann.loft("release", "create", "rev-A", ok=None).returncode == 0
    need(
        label == "5000 mm" and (q2 - q1 == 5000 or any("length" in p for p in ann.problems())),
        f"P is 5000 long; its label says {label}; Q is {q2 - q1} long; problems {ann.problems()}; released: {released}",
    )
