"""A revoked token goes on reading at a site that is cut off. With --control it is in touch."""

from api import Api
from loft import CONTROL, Cluster, need, until

with Cluster("--servers", "1", "--allow-faults") as cluster:
    ben = Api(cluster, "c-1", file=cluster.add_user("ben"))
    if not CONTROL:
        cluster.cut(("c", "a"), ("c", "b"))
        until(lambda: ben.call("digest", sync=True, timeout_ms=3000)[0] != 200, "the site is not cut off")
    until(lambda: cluster.attempt("token", "revoke", "--user", "ben")[0] == 0, "the token was not revoked")
    need(ben.call("export", sync=False)[0] != 200, "a revoked token exports the layout")
