"""A busy cut erases the whole activity, from before the cut too, and a follower's cursor with it.

What a cut's edits replace is kept in memory, and dropped when it passes 128 MiB. That takes about 400,000 plain edits,
or 150 s at the peak. This gets there sooner with long texts. --control makes the same edits with no cut.
"""

from api import Api
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "2", "--servers", "1", "--allow-faults") as cluster:
    api = Api(cluster)
    for shape in "V1", "S":
        api.edit("create", shape=shape, kind="box")
    api.edit("move", shapes=["V1"], dx=100)
    given(api.ok("activity", shape="V1", sync=True)["changes"], "the move is not listed")
    cursor = api.ok("changes", sync=True)["cursor"]
    if not CONTROL:
        cluster.cut(("a", "b"))
    edits = ({"op": "set", "values": {f"S.note{k}": str(n % 2) * 1000 for k in range(50)}} for n in range(1500))
    status, said = cluster.attempt("client", "--site", "a", requests=edits)
    given(status == 0, said[-300:])
    cluster.cut()
    api.ok("digest", sync=True)
    status, answer = api.call("changes", cursor=cursor, sync=True, timeout_ms=60_000)
    given(status in (200, 410), answer)
    need(status == 200, f"a cursor from before the cut gets {status}: {answer.get('message')}")
