"""Upgrades a cluster under running clients of the last release. scripts/test-upgrade runs it.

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
    colleague.edit("create", shape="New", kind="pipe", x2=300, bore=50)
    colleague.edit("create", shape="Pushed", kind="box")
    colleague.edit("define", constraint="clear", eq="Pushed.x >= New.x2 + 5")
    colleague.edit("freeze", freeze="block", shapes=["New"])
    sync(colleague)

    for script in scripts.values():
        script.ask("online")
    for shape, script in scripts.items():
        need(all(script.saved(it) for it in moves[shape]), "a client has not saved its moves")
        until(lambda script=script: script.get("Pushed.x") == [305], "it has no news", 60)
        need(script.get(f"{shape}.label") == ["own"], "it has forgotten which shape a renamed id means")
        sync(script)
        values = script.get(f"'{own[shape]}'.x", f"{shape}.x", f"{shape}.label")
        need(values == [20, 0, "theirs"], f"its shape and the colleague's have {values}")
        need(script.ask("digest")["digest"] == colleague.ask("digest")["digest"], "it differs from a new client")
    print("The old clients saved their edits, and went on.")
