"""The served openapi.yaml forbids the reason `gap`, a mention's key, and the `next` of a page of comments.

So a client that checks answers against it fails. --control checks only the `next` of a page of shapes.
"""

import re

from api import Api
from loft import CONTROL, Cluster, given, need


def described(spec, key, rule):
    """The first `pattern` or `enum` after a key, as text. Python comes with no reader of YAML."""
    found = re.search(rf'{key}.*?{rule}: (?:"(.*?)"|\[(.*?)\])', spec, re.DOTALL)
    given(found, f"no {rule} for {key}")
    return found[1] or found[2]


with Cluster("--sites", "1", "--servers", "1") as cluster:
    api, ann = Api(cluster), Api(cluster, file=cluster.add_user("ann"))
    for shape in "V1", "V2":
        api.edit("create", shape=shape, kind="valve")
        api.ok("edits", api.ok("comments", {"op": "start", "on": {"shape": shape}, "text": "@ann"}))
    spec = api.ok("openapi.yaml").decode().partition("\ncomponents:")[2]
    route = "shapes" if CONTROL else "comments"
    fits = {
        f"the `next` of {route}": re.search(described(spec, "name: from", "pattern"), api.ok(route, limit=1)["next"])
    }
    if not CONTROL:
        key = ann.ok("inbox", sync=True)["entries"][0]["entries"][0]
        fits["a mention's key"] = re.search(described(spec, "EntryKey:", "pattern"), key)
        reason = api.call("changes", cursor="1-1")[1]["reason"]
        fits[f"the reason `{reason}`"] = reason in re.findall(r"\w+", described(spec, "const: refused", "enum"))
    need(all(fits.values()), "openapi.yaml forbids " + ", ".join(what for what, ok in fits.items() if not ok))
