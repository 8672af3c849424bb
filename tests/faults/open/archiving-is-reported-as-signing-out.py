"""A client whose layout is archived says `signed_out`, which means that its token has ended. The token is good.

--control archives another layout.
"""

from api import Api
from loft import CONTROL, Cluster, Copy, need

with Cluster("--sites", "1", "--servers", "1") as cluster:
    for name in "hull", "barge":
        cluster.loft("layout", "create", name)
    file = cluster.add_user("ann", layout="hull")
    ann = Copy(cluster, "a", "--layout", "hull", file=file)
    cluster.loft("layout", "archive", "barge" if CONTROL else "hull")
    ann.ask("create", shape="V1", kind="valve")
    told = ann.find(lambda it: it["event"] == "signed_out", 10)
    Api(cluster, file=file, layout="hull").ok("shapes")
    need(not told, f"her token still works, and her client said {told}")
