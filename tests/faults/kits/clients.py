"""HTTP calls, commands, a client whose lines are all kept, and a proxy."""

import contextlib
import json
import queue
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

from loft import LOFT, given

CONTROL = "--control" in sys.argv
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Api:
    """One node's HTTP API, as one user."""

    def __init__(self, cluster, node, token=None, layout="main"):
        self.node, self.base = node, f"http://{cluster.nodes[node]['address']}/layouts/{layout}/"
        self.token = token or cluster.info["secret"]

    def call(self, path, body=None, method=None, wait=70, **query):
        """The status and the answer. The status is 0 if there was none."""
        query = {k.rstrip("_"): str(v).lower() if isinstance(v, bool) else v for k, v in query.items() if v is not None}
        url = self.base + path + ("?" + urllib.parse.urlencode(query, doseq=True) if query else "")
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(url, data, {"Authorization": "Bearer " + self.token}, method=method)
        try:
            try:
                with _opener.open(request, timeout=wait) as answer:
                    status, raw, self.headers = answer.status, answer.read(), answer.headers
            except urllib.error.HTTPError as error:
                status, raw = error.code, error.read()
        except (OSError, ValueError) as error:
            return 0, {"event": "no answer", "message": str(error)}
        try:
            return status, json.loads(raw)
        except ValueError:
            return status, raw

    def ok(self, path, body=None, **how):
        """Repeats a request as api.md says, until it succeeds."""
        deadline = time.monotonic() + 90
        while True:
            status, answer = self.call(path, body, **how)
            if status not in (0, 429, 502, 503, 504) or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        given(status == 200, f"{path} {how}: {status} {answer}")
        return answer

    def edit(self, op, **fields):
        return self.ok("edits", self.ok("drafts", {"op": op, **fields}), verdicts=True)


def command(cluster, *argv, file=None, input=None, timeout=120):
    """Runs a command of loft against the cluster."""
    argv = [LOFT, *map(str, argv), "--cluster", str(file or cluster.file)]
    return subprocess.run(
        argv, capture_output=True, text=True, input=input, timeout=timeout, cwd=cluster.dir, check=False
    )


def behind_a_line(cluster, round_trip):
    """A cluster file whose nodes are all so many seconds away. The line is steady, loses nothing, and has no limit."""

    def carry(source, sink):
        waiting = queue.Queue()
        time.sleep(round_trip)  # TCP's handshake

        def deliver():
            with contextlib.suppress(OSError):
                while True:
                    due, data = waiting.get()
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
                    if not data:
                        return

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                waiting.put((time.monotonic() + round_trip / 2, data))
        waiting.put((time.monotonic() + round_trip / 2, b""))

    def serve(listener, port):
        while True:
            ends = [listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
            for source, sink in ends, ends[::-1]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=[source, sink], daemon=True).start()

    view = json.loads(json.dumps(cluster.info))
    for node in view["nodes"]:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=serve, args=[listener, int(node["address"].split(":")[1])], daemon=True).start()
        node["address"] = f"127.0.0.1:{listener.getsockname()[1]}"
    (cluster.dir / "far.json").write_text(json.dumps(view))
    return str(cluster.dir / "far.json")
