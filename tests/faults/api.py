"""Calls the HTTP API of a cluster that loft.py has started."""

import contextlib
import http.client
import json
import time
from pathlib import Path
from urllib.parse import quote, urlencode

from loft import given

WORTH_REPEATING = 429, 502, 503, 504
JSON = {"Content-Type": "application/json"}


class Api:
    """One layout at one node, as the user whose cluster file this is."""

    def __init__(self, cluster, node="a-1", file=None, layout="main"):
        self.address, self.layout = cluster.nodes[node]["address"], layout
        self.token = json.loads(Path(file or cluster.file).read_text())["secret"]

    def call(self, route, body=None, method=None, **query):
        """The status and the answer, which is parsed if it is JSON."""
        query = urlencode({key: json.dumps(it) if isinstance(it, bool) else it for key, it in query.items()}, safe="?*")
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=70)) as link:
            link.request(
                method or ("GET" if body is None else "POST"),
                f"/layouts/{self.layout}/{quote(route)}?{query}",
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.token}"} | (JSON if isinstance(body, dict) else {}),
            )
            response = link.getresponse()
            answer = response.read()
        with contextlib.suppress(ValueError):
            answer = json.loads(answer)
        return response.status, answer

    def ok(self, route, body=None, **how):
        """The answer to a request that must succeed, repeated as the manual says."""
        deadline = time.monotonic() + 60
        status, answer = self.call(route, body, **how)
        while status in WORTH_REPEATING and time.monotonic() < deadline:
            time.sleep(0.2)
            status, answer = self.call(route, body, **how)
        given(status == 200, f"{route}: {status} {answer}")
        return answer

    def edit(self, op, **fields):
        return self.ok("edits", self.ok("drafts", {"op": op, **fields}), verdicts=True)

    def shapes(self, **query):
        return {it["shape"]: it for it in self.ok("shapes", sync=True, limit=10_000, **query)["shapes"]}
