#!/usr/bin/env python3
"""Times edits while the rack of the layout's arbiter loses power, and by turns while nothing happens.

    bench/racks.py DIR PORT LOFT "OPTIONS OF UP" "OPTIONS OF THE SCRIPT"

The rack's processes are stopped and not killed, so that no connection is closed. They stay so through the final sync.
"""

import contextlib
import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from neighbours import Yard

# The load's report has a window for each ten seconds, and the second has the fault.
SECONDS, DEATH_S = 30, 14


def family(pid: int) -> Iterator[int]:
    yield pid
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # the thread has ended
            for child in listing.read_text().split():
                yield from family(int(child))


def arbiters_rack(yard: Yard) -> list[int]:
    nodes = json.loads(yard.run("status --json --no-digests --layout hull"))["nodes"]
    name = next(it["name"] for it in nodes if (it.get("server") or {}).get("role") == "arbiter").split(".")[0]
    machines = json.loads(yard.file.read_text())["machines"]
    place = next((it["site"], it["rack"]) for it in machines if it["name"] == name)
    return [it["pid"] for it in machines if (it["site"], it["rack"]) == place]


def play(yard: Yard, script: str, is_struck: bool) -> None:
    yard.fill("hull", f"--seconds {SECONDS} {script}")
    machines, start = arbiters_rack(yard), int(time.time()) + 8
    not_before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start))
    load = yard.start_client(f"load --script hull --layout hull --not-before {not_before} --timeout-seconds 60")
    time.sleep(start + DEATH_S - time.time())
    with contextlib.ExitStack() as resume:
        for pid in [pid for machine in machines if is_struck for pid in family(machine)]:
            os.kill(pid, signal.SIGSTOP)
            resume.callback(os.kill, pid, signal.SIGCONT)
        report = json.loads(load.communicate()[0])
    worst = [(it["saved_max_ms"], it["visible_ms"]["max"], it["verdict_max_ms"]) for it in report["windows"]]
    label = "a rack dies" if is_struck else "control"
    print(f"{label}: exit {load.returncode}, {report['edits']} edits; longest saved, seen, verdict {worst}", flush=True)


if __name__ == "__main__":
    root, port, program, up, script = sys.argv[1:]
    for is_struck in 3 * [True, False]:
        folder = Path(root).absolute() / "racks"
        folder.mkdir()
        try:
            yard = Yard(program, folder, port)
            with yard.up(up):
                play(yard, script, is_struck)
        finally:
            shutil.rmtree(folder)
