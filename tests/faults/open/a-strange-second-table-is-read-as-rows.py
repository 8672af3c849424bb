"""A second table's headings, `Line,Coating`, mean nothing to Loft. A coating becomes a part number.

--control heads it `Line,System`, and the list is refused.
"""

from loft import CONTROL, Cluster, Copy, need, sync

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann, file = Copy(cluster, "a"), cluster.dir / "parts.csv"
    for shape in "AV":
        ann.edit("create", shape=shape, kind="box", part="K-1")
    sync(ann)
    file.write_text(f"id,part\nA,K-9\n\nLine,{'System' if CONTROL else 'Coating'}\nV,epoxy\n")
    cluster.attempt("import", file), sync(ann)
    need(ann.get("V.part") == ["K-1"], f"its part number is {ann.get('V.part')}")
