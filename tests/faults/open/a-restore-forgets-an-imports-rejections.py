"""After a restore, a repeated import lists no rejection, though a constraint of its first try was rejected.

A race. The import must cross the deletion of a shape that it names: see journal/rejections-that-a-backup-leaves-out.md.
--control repeats it at the first cluster.
"""

import json
import sys
import threading
import urllib.error
import urllib.request

from loft import LOFT, Cluster, Copy, given, need, run, sync


def post(cluster, site, n):
    file = f'{{"shape":"B{n}","kind":"box"}}\n{{"constraint":"level{n}","eq":"B{n}.y = A{n}.y"}}'
    url = f"http://{cluster.nodes[f'{site}-1']['address']}/layouts/main/import?name=f.jsonl"
    request = urllib.request.Request(url, file.encode(), {"Authorization": f"Bearer {cluster.info['secret']}"})
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as answer:
        return json.load(answer)


def is_rejected(cluster, site, deleter, n):
    deleter.edit("create", shape=f"A{n}", kind="box")
    sync(deleter)
    deletion = threading.Timer(n / 10, deleter.edit, ["delete"], {"shape": f"A{n}"})
    deletion.start()
    answer = post(cluster, site, n)
    deletion.join()
    return answer.get("rejected")


with Cluster("--servers", "1", "--wan-ms", "400") as first:
    status = json.loads(run(LOFT, "status", "--cluster", first.file, "--json"))
    arbiter = status["nodes"][0]["server"]["arbiter"]
    deleter, site = Copy(first, "abc"[arbiter]), "bca"[arbiter]
    n = next((n for n in range(1, 25) if is_rejected(first, site, deleter, n)), None)
    given(n, "no constraint was rejected")
    run(LOFT, "backup", "create", first.dir / "backup", "--cluster", first.file)
    with Cluster("--servers", "1", "--restore", first.dir / "backup") as restored:
        repeat = post(first if "--control" in sys.argv else restored, site, n)
        need(repeat.get("rejected") != [], f"the repeat lists no rejection. Right: level{n}")
