"""Commands, users and HTTP calls."""

import contextlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from loft import LOFT, run, sync

CONTROL = "--control" in sys.argv
ONE = ("--sites", "1", "--servers", "1")
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def command(cluster, *argv, file=None, seconds=200):
    """A command's exit status, its output and its remarks."""
    argv = [LOFT, *map(str, argv), "--cluster", file or cluster.file]
    done = subprocess.run(argv, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=seconds, check=False)
    return done.returncode, done.stdout, done.stderr


def ok(cluster, *argv, file=None):
    return run(LOFT, *argv, "--cluster", file or cluster.file)


def save(copy, *edits):
    """Makes one edit of these, and waits until it is settled."""
    copy.edit("batch", edits=list(edits))
    sync(copy)


def box(name, **attrs):
    return {"op": "create", "shape": name, "kind": "box", "w": 10, "h": 10, **attrs}


def put(values):
    return {"op": "set", "values": values}


def define(name, eq):
    return {"op": "define", "constraint": name, "eq": eq}


def last_change(cluster, *flags):
    return json.loads(ok(cluster, "activity", "--json", *flags))["changes"][0]


def problems(copy):
    return [it["name"] for it in copy.ask("problems")["problems"]]


def add_user(cluster, name, role="editor"):
    """The user's cluster file."""
    file = cluster.dir / f"{name.replace(' ', '-')}.json"
    ok(cluster, "user", "add", name, "--role", role, "--out", file)
    return str(file)


def http(cluster, node, path, body=None, file=None, seconds=100, **query):
    """The status and the answer of one request. A path with no leading slash is under the layout `main`."""
    token = json.loads(Path(file or cluster.file).read_text())["secret"]
    url = f"http://{cluster.nodes[node]['address']}{'' if path[0] == '/' else '/layouts/main/'}{path}?{urllib.parse.urlencode(query)}"
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Authorization": "Bearer " + token})
    try:
        with _opener.open(request, timeout=seconds) as answer:
            status, raw = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        status, raw = error.code, error.read()
    except OSError as error:
        return 0, str(error)
    try:
        return status, json.loads(raw)
    except ValueError:
        return status, raw


def threads_of(pid):
    return [int(it) for it in os.listdir(f"/proc/{pid}/task")]


def send(copy, request):
    """Sends a request, and does not wait for its answer."""
    with contextlib.suppress(OSError, ValueError):
        print(json.dumps(request), file=copy.process.stdin, flush=True)
