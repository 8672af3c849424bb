"""A viewer of one layout gets the names of other layouts' users from `writers/WRITER`.

--control asks only about the viewer's own number.
"""

from api import Api
from loft import CONTROL, Cluster, given, need

with Cluster("--sites", "1") as cluster:
    cluster.loft("layout", "create", "barge")
    cluster.add_user("buyer@navy.example")
    file = cluster.add_user("supplier", "viewer", "barge")
    given(cluster.attempt("user", "list", file=file)[0] != 0, "the supplier may list users")
    user_number = 2 if CONTROL else 1
    _, answer = Api(cluster, file=file, layout="barge").call(f"writers/{1 << 47 | user_number << 33:012x}")
    need("buyer" not in str(answer), f"a viewer of barge alone was told {answer}")
