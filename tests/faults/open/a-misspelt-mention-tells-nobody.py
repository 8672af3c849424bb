"""A comment with a misspelt `@NAME` reaches no inbox, and its author is not warned. --control spells the name right."""

from api import Api
from loft import CONTROL, Cluster, need

with Cluster("--sites", "1", "--servers", "1") as cluster:
    ann = Api(cluster, file=cluster.add_user("ann"))
    ann.edit("create", shape="V1", kind="valve")
    name = "ann" if CONTROL else "anne"
    _, said = cluster.attempt("comment", "add", "--shape", "V1", f"@{name} is this too low?")
    need(ann.ok("inbox", sync=True)["entries"] or name in said, f"nobody is told, and the command says only: {said}")
