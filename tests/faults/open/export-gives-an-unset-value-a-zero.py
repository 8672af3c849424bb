"""C21, X4, R4: an attribute with no value that a constraint names is an `unset` problem, which stops a release, and importing an export
gives exactly the same values.

Steps: `B.x := A.reach + 100`, and nobody gives A a `reach`. The release is refused for `unset:A.reach`. Export the layout, import the
file into a new layout, and release that.
Expected: the same problem there, or a warning from the export or the import.
Happened: the file says `"reach":0`. Both commands exit with 0 and say nothing of it. The new layout has no problem, and is released.
--control gives A a `reach`, so neither layout has a problem.

Cause: a layout file has no spelling for an attribute that is named and has no value (journal/bugs/values-that-nobody-gave.md).
"""

from kits.leads import CONTROL, ONE, box, command, define, ok, problems, save
from loft import Cluster, Copy, given, need, sync

with Cluster(*ONE) as cluster:
    ann, path = Copy(cluster, "a"), cluster.dir / "ship.jsonl"
    save(ann, box("A", reach=500), box("B", y=100), define("c", "B.x := A.reach + 100"))
    if not CONTROL:
        ben = Copy(cluster, "a")
        save(ann, {"op": "remove", "constraint": "c"})
        sync(ben)
        ben.ask("offline")
        ben.edit("set", values={"A.reach": {"absent": True}})
        save(ann, define("d", "B.x := A.reach + 100"))
        ben.ask("online")
        sync(ben, ann)
    before = problems(ann)
    given(CONTROL or any(it.startswith("unset") for it in before), f"the problems are {before}")
    ok(cluster, "layout", "create", "two")
    said = [command(cluster, "export", "-o", path), command(cluster, "import", path, "--layout", "two")]
    after = problems(Copy(cluster, "a", "--layout", "two"))
    released = [command(cluster, "release", "create", "r", "--layout", it)[0] == 0 for it in ("main", "two")]
    is_told = any(status != 0 or "reach" in out + err for status, out, err in said)
    need(
        before == after or is_told,
        f"the problems were {before}, and are {after}; released: {released}; the file:\n{path.read_text()}",
    )
