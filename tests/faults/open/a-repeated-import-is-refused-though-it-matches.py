"""The repeat of a layout file's import gets 409, though the layout is just what the file says. The manual says 200.

--control repeats the import of a part list.
"""

from api import Api
from loft import CONTROL, Cluster, need

LAYOUT_FILE = "block.jsonl", b'{"shape":"V2","kind":"valve","x":0,"y":0,"w":120,"h":80}'
PART_LIST = "parts.csv", b"id,part\nV1,KW-1\n"

with Cluster("--sites", "1", "--servers", "1") as cluster:
    api = Api(cluster)
    api.edit("create", shape="V1", kind="valve")
    name, file = PART_LIST if CONTROL else LAYOUT_FILE
    api.ok("import", file, name=name, key="first")
    status, answer = api.call("import", file, name=name, key="first", timeout_ms=60_000)
    need(status == 200, f"the repeat got {status}: {answer.get('message')}")
