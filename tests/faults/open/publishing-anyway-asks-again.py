"""While a colleague keeps moving a value that a branch sets, consent to a comparison never publishes it.

With --control the colleague has stopped.
"""

import json

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    colleague = Copy(cluster, "a")
    colleague.edit("create", shape="A", kind="box"), sync(colleague)
    cluster.loft("branch", "create", "aft")
    ann = Copy(cluster, "a", "--branch", "aft")
    ann.edit("set", values={"A.x": 500}), sync(ann, colleague)
    colleague.edit("set", values={"A.x": 1}), sync(colleague)
    for x in range(2, 5):
        result = json.loads(cluster.loft("branch", "compare", "aft", "--json"))["result"]
        if not CONTROL:
            colleague.edit("set", values={"A.x": x}), sync(colleague)
        status, said = cluster.attempt("branch", "publish", "aft", f"--yes={result}")
        if status == 0:
            break
    need(status == 0, f"three consents published nothing: {said.splitlines()[-1]}")
