"""Ben gives a shape a new attribute, 304. Ann, who is offline, later gives it 316L. It shows 304.

--control: Ben's is the text "304".
"""

import sys

from loft import Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben = Copy(cluster, "a"), Copy(cluster, "a")
    ben.edit("create", shape="V", kind="box")
    sync(ben, ann)
    ann.ask("offline")
    ben.edit("set", values={"V.steel": "304" if "--control" in sys.argv else 304})
    sync(ben)
    ann.edit("set", values={"V.steel": "316L"})
    ann.ask("online")
    sync(ann, ben)
    need(ben.get("V.steel") == ["316L"], f"it shows {ben.get('V.steel')}")
