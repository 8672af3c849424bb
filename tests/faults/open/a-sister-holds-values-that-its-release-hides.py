"""A layout that is made from a release gives its viewers old values that the release does not show.

Its snapshot has the last written value beneath each computed one. --control empties the value first.
"""

from api import Api
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1") as cluster:
    cluster.loft("layout", "create", "hull")
    hull = Api(cluster, layout="hull")
    hull.edit("create", shape="B", kind="box", part="NAVY-7731")
    if CONTROL:
        hull.edit("set", values={"B.part": ""})
    hull.edit("define", constraint="c", eq='B.part := "KW-1"')
    cluster.loft("release", "create", "r", "--layout", "hull")
    given("NAVY" not in cluster.loft("release", "export", "r", "--layout", "hull"), "the release shows it")
    cluster.loft("layout", "create", "sister", "--from", "hull@r")
    supplier = Api(cluster, file=cluster.add_user("supplier", "viewer", "sister"), layout="sister")
    need(b"NAVY-7731" not in supplier.ok("snapshot"), "the sister's snapshot has the first ship's old part number")
