"""A cluster, its operator's commands and the generated load."""

import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import loft
from loft import LOFT, given

CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


class Yard(loft.Cluster):
    def loft(self, *argv, seconds=90):
        """A command's exit status, or None if it did not end in time, all that it printed, and how long it took."""
        began = time.monotonic()
        process = self.spawn(
            [LOFT, *argv, "--cluster", self.file],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            said, status = process.communicate(timeout=seconds)[0], process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            said, status = process.communicate()[0], None
        return status, said.strip(), time.monotonic() - began

    def tell(self, *argv, **how):
        status, said, took = self.loft(*argv, **how)
        say(f"loft {' '.join(map(str, argv))}: status {status} after {took:.1f} s: {' '.join(said.split())[-160:]}")
        return status, said

    def must(self, *argv, **how):
        status, said, _ = self.loft(*argv, **how)
        given(status == 0, f"loft {' '.join(map(str, argv))}: {status} {said[-300:]}")
        return said

    def http(self, node, path, body=None, seconds=70):
        """The status and text of a node's answer. The status is None if there is none."""
        request = urllib.request.Request(
            f"http://{self.nodes[node]['address']}/layouts/main/{path}",
            data=body,
            headers={"Authorization": "Bearer " + self.info["secret"]},
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=seconds) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def stat(self, node):
        """A node's processor time in seconds, and its memory in MiB."""
        fields = Path(f"/proc/{self.nodes[node]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf(
            "SC_PAGE_SIZE"
        ) >> 20

    def load(self, *flags):
        """Plays a generated script, and returns once its edits flow."""
        script = self.spawn([LOFT, "generate", "script", *flags], stdout=subprocess.PIPE)
        player = self.spawn(
            [LOFT, "load", "--cluster", self.file, "--script", "-"],
            stdin=script.stdout,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        given(any("playing" in line for line in player.stderr), "the load did not start")
        threading.Thread(target=player.stderr.read, daemon=True).start()
        return player


@contextlib.contextmanager
def ship(*flags, layout=()):
    """A cluster with a generated layout, by default of the full size."""
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as file:
        subprocess.run(
            [LOFT, "generate", "layout", *map(str, layout)], stdout=file, stderr=subprocess.DEVNULL, check=True
        )
        with Yard("--wan-ms", 80, "--allow-faults", "--import", file.name, *flags) as yard:
            yield yard
