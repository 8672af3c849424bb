"""A loss stays in the inbox after its loser writes that value again, if a colleague brought the shape back.

With --control the values were lost to a move, and not to a deletion.
"""

from loft import CONTROL, Cluster, Copy, given, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, ben, cy = everybody = [Copy(cluster, "a", file=cluster.add_user(name)) for name in ("ann", "ben", "cy")]
    ben.edit("create", shape="A", kind="box")
    sync(*everybody)
    for copy, values in (ann, {"A.y": 4}), (cy, {"A.x": 300}):
        copy.ask("offline")
        copy.edit("set", values=values)
    if CONTROL:
        ben.edit("move", shapes=["A"], dx=1, dy=1)
    else:
        ben.edit("delete", shape="A")
    ann.ask("online")
    cy.ask("online")
    sync(*everybody)
    given(ann.lost() and cy.lost(), "one of them lost nothing")
    ann.edit("restore", entries=ann.ask("inbox")["entries"][0]["entries"])
    sync(*everybody)
    cy.edit("set", values={"A.x": 310})
    sync(*everybody)
    need(not cy.lost(), f"Cy has written A.x again, and the inbox still has {cy.lost()}")
