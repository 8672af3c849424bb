"""H1, C22, and formats.md, where `null` is the error value and "an edit cannot write `null`".

Steps: take away V's `material` with `{"absent":true}`, and read V's history by the command and by the API.
Expected: an entry that says that the attribute was taken away.
Happened: `set material = null`, and `null` in the API, just as for a value that is an error. The editor says "Set material to an error".
--control writes another material.

Cause: the history turns a write of "no value" into JSON as it does the error value, and has no spelling for an emptying.
"""

from kits.leads import CONTROL, ONE, box, http, ok, put, save
from loft import Cluster, Copy, given, need

with Cluster(*ONE) as cluster:
    ann = Copy(cluster, "a")
    save(ann, box("V", material="steel"))
    save(ann, put({"V.material": "brass" if CONTROL else {"absent": True}}))
    status, answer = http(cluster, "a-1", "history", shape="V")
    given(status == 200, f"history: {status} {answer}")
    text = ok(cluster, "history", "V")
    last = answer["changes"][0]
    is_marked = set(last) - {"time", "time_us", "user", "writer", "did", "values", "edits", "overridden"}
    need("material = null" not in text and (last.get("values") != {"material": None} or is_marked), f"{text}{last}")
