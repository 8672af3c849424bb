"""Upgrades a cluster under running clients of the last release that cannot read what follows. scripts/test-upgrade runs it.

The variables are those of upgrade.py.
"""

from loft import Cluster, Copy, install, need, sync, until


def lose_id(script, colleague, shape):
    script.ask("offline")
    need(colleague.saved(colleague.edit("create", shape=shape, kind="box", label="theirs")), "it was not saved")
    script.edit("create", shape=shape, kind="box", label="own")
    script.ask("online")
    return script.wait(lambda it: it["event"] == "renamed")["to"]


install("LOFT_OLD")
with Cluster("--sites", "1", "--servers", "3") as cluster:
    colleague = Copy(cluster, "a")
    scripts = {"Bare": Copy(cluster, "a"), "Kept": Copy(cluster, "a", "--dir", cluster.dir / "folder")}
    own = {shape: lose_id(script, colleague, shape) for shape, script in scripts.items()}
    colleague.end()
    moves = {}
    for shape, script in scripts.items():
        script.ask("offline")
        moves[shape] = [script.edit("move", shapes=[shape], dx=1) for _ in range(20)]

    install("LOFT_NEW")
    cluster.loft("cluster", "upgrade")
    colleague = Copy(cluster, "a")
    colleague.edit("create", shape="New", kind="box", x=3, w=4)
    colleague.edit("define", constraint="root", eq="New.y := hypot(New.x, New.w)")
    sync(colleague)

    for script in scripts.values():
        script.ask("online")
    need(all(scripts["Bare"].saved(it) for it in moves["Bare"]), "the client with no folder has not saved its moves")
    for shape, script in scripts.items():
        until(lambda script=script: script.get("New.y") == [5], "it has not gone on as the new program", 60)
        need(script.ask("delete", shape=shape)["event"] == "refused", "it has guessed which shape a renamed id means")
        sync(script)
        values = script.get(f"'{own[shape]}'.x", f"{shape}.x", f"{shape}.label")
        need(values == [20, 0, "theirs"], f"its shape and the colleague's have {values}")
    print("The old clients saved their edits, and went on as the new program.")
