"""Bills of two adjoining blocks by `inside` both lack a pipe that crosses between them. --control uses `touches`."""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann = Copy(cluster, "a")
    ann.edit("create", shape="P", kind="pipe", x1=200, y1=500, x2=1200, y2=500, bore=50, part="KW-1"), sync(ann)
    word = "touches" if CONTROL else "inside"
    bills = [cluster.loft("bom", "--where", f"{word}({x}, 0, {x + 1000}, 1000)") for x in (0, 1000)]
    need(sum("KW-1" in bill for bill in bills) == 1, "the pipe is in neither bill")
