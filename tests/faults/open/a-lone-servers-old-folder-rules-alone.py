"""A cluster grows from one server. That one's old folder and file, out of the others' reach, give a second verdict.

--control starts the old folder with the present cluster file.
"""

import shutil
from pathlib import Path

from loft import CONTROL, LOFT, Cluster, Copy, given, listens, need, sync, until

with Cluster("--sites", "1", "--servers", "1") as cluster:
    first = cluster.nodes["a-1"]
    folder, file = Path(first["dir"]), Path(cluster.file)
    ann = Copy(cluster, "a")
    ann.edit("create", shape="A", kind="box")
    sync(ann)
    ben = Copy(cluster, "a")
    ben.ask("sync"), ben.ask("offline")
    with cluster.paused("a-1"):
        old_folder, old_file = shutil.copytree(folder, cluster.dir / "old"), file.read_text()

    port = first["address"].split(":")[1]
    cluster.loft("cluster", "add-server", f"a=127.0.0.2:{port}", f"a=127.0.0.3:{port}", "--no-wait")
    for n in 2, 3:
        address, argv = f"127.0.0.{n}:{port}", [LOFT, "serve", "--cluster", cluster.file, "--name", f"a-{n}"]
        argv += ["--dir", cluster.dir / f"a-{n}", "--listen", address]
        cluster.nodes[f"a-{n}"] = {"address": address, "pid": cluster.spawn(argv).pid}
    cluster.loft("cluster", "wait")
    ann.edit("define", constraint="one", eq="A.x = 1")
    given(ann.wait(lambda it: it["event"] == "verdict")["accepted"], "the first lock was rejected")
    cluster.power_off(*cluster.nodes)

    if not CONTROL:
        file = cluster.dir / "old.json"
        file.write_text(old_file)
    cluster.spawn([LOFT, "serve", "--cluster", file, "--name", "a-1", "--dir", old_folder])
    until(lambda: listens(first["address"]), "the old folder did not start")
    ben.edit("define", constraint="two", eq="A.x = 2"), ben.ask("online")
    need(not ben.find(lambda it: it.get("accepted"), 25), "A.x = 1 and A.x = 2 were both accepted")
