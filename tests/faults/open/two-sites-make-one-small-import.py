"""One small file is imported on both sides of a cut, and its valve is there twice. --control has no cut."""

import time

from loft import CONTROL, Cluster, need

with Cluster("--servers", "1", "--allow-faults") as cluster:
    file = cluster.dir / "block.jsonl"
    file.write_text('{"shape":"V","kind":"valve","w":120,"h":80}')
    if not CONTROL:
        cluster.cut(("a", "b"), ("c", "b"))
        # Nodes take a moment to notice, and an import that slips through first is simply there already.
        time.sleep(3)
    for site in "ab":
        cluster.attempt("import", file, "--site", site)
    cluster.cut()
    need(cluster.loft("export").count('"valve"') == 1, "there are two valves")
