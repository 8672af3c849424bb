"""Later work pushes a change out of the activity within a minute, under a small disk budget.

--control has the default budget.
"""

from api import Api
from loft import CONTROL, Cluster, Copy, given, need, noise, sync

with Cluster("--sites", "1", "--servers", "1", "--disk-budget-mb", 4096 if CONTROL else 64) as cluster:
    ann, api = Copy(cluster, "a"), Api(cluster)
    for n in range(500):
        ann.ask("create", shape=f"S{n}", kind="box")
    sync(ann)
    cursor = api.ok("changes", sync=True)["cursor"]
    for _ in range(3):
        for n in range(500):
            ann.ask("set", values={f"S{n}.label": noise()})
        sync(ann)
    status, answer = api.call("changes", cursor=cursor, sync=True)
    given(status in (200, 410), f"{status} {answer}")
    need(status == 200, f"the first changes are gone: {answer}")
