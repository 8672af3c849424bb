"""A second table's headings, `Tag,Material`, are read as the row of a shape called Tag. A steel becomes a part number.

--control: the shape has another name, and the list is refused.
"""

import sys
import tempfile

from loft import Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster, tempfile.NamedTemporaryFile(suffix=".csv") as file:
    ann = Copy(cluster, "a")
    for shape in "A", "V", "Note" if "--control" in sys.argv else "Tag":
        ann.edit("create", shape=shape, kind="box", part="K-1")
    sync(ann)
    file.write(b"id,part\nA,K-9\nTag,Material\nV,316L\n")
    file.flush()
    cluster.attempt("import", file.name)
    sync(ann)
    need(ann.get("V.part") == ["K-1"], f"its part number is {ann.get('V.part')}")
