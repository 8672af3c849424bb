"""On a branch, an edit that is held in part is answered as if all of it had been done, in the client and over HTTP.

Promise: "An edit that is locked or frozen only in part is applied, and lists as `held` each attribute that did not get
its value. So does a draft." a write past a bound "is listed as `held`", alike live and on a branch.

Steps: A.x is locked, and C may not come within 100 of B. On a branch, move A by (5, 5), and set C.x to 3. Do both through
`loft client --branch`, and through `POST drafts?branch=`. The control does the same on the live layout.

Expected: `held` has A.x, and then C.x.
Happened: a plain `applied` and `drafted`. A.x is still 0 and C.x is 100. A script that goes by `held` takes both for done.

Cause: `Client::edit_as_shown` (crates/client/src/client.rs) drops the outcome of `edit_branch`, and answers with that of the
edit which posts the step. `draft` in crates/api/src/edits.rs does the same with `step`.
"""

from kits.clients import CONTROL, Api, command
from loft import Cluster, Copy, given, need, sync

with Cluster("--sites", 1) as cluster:
    api, branch = Api(cluster, "a-1"), None if CONTROL else "aft"
    for name in "ABC":
        api.edit("create", shape=name, kind="box", w=5, h=5)
    api.edit("define", constraint="lock", eq="A.x := 0")
    api.edit("define", constraint="clear", eq="C.x >= B.x + 100")
    given(command(cluster, "branch", "create", "aft").returncode == 0, "no branch")
    copy = Copy(cluster, "a", *(["--branch", branch] if branch else []))
    sync(copy)
    edits = [{"op": "move", "shapes": ["A"], "dx": 5, "dy": 5}, {"op": "set", "values": {"C.x": 3}}]
    drafts = [api.ok("drafts", it, branch=branch, sync=True) for it in edits]
    answers = [copy.ask(**it) for it in edits]
    given(copy.get("A.x", "A.y", "C.x") == [0, 5, 100], f"the edits gave {answers}")
    held = [it.get("held") for it in answers + drafts]
    need(
        held == [["A.x"], ["C.x"]] * 2,
        f"A.x and C.x did not get their values, and the client and the API list as held: {held}",
    )
