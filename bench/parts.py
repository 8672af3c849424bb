#!/usr/bin/env python3
"""Times the commands that work on a part of a layout, or on all of it, against a running cluster on this machine.

For each it prints seconds on the clock, the processor seconds of the command and of the busiest server, and a hash of
what it wrote, by which two builds can be compared. It makes releases and a freeze, which it thaws.
"""

import argparse
import hashlib
import json
import os
import re
import resource
import subprocess
import tempfile
import time
from pathlib import Path

QUIET_SECONDS = 0.05


def server_seconds(pids: list[int]) -> list[float]:
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return [(int(it[11]) + int(it[12])) / os.sysconf("SC_CLK_TCK") for it in stats]


def once_quiet(pids: list[int]) -> list[float]:
    """Waits up to 30 s for what a command has left running."""
    last = server_seconds(pids)
    for _ in range(60):
        time.sleep(0.5)
        before, last = last, server_seconds(pids)
        if sum(last) - sum(before) < QUIET_SECONDS * len(pids):
            break
    return last


def own_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def commands(part: str, listed: Path) -> dict[str, list[str]]:
    run, where, accept = str(time.time_ns()), f"--where={part}", f"--accept-listed={listed}"
    return {
        "problems part": ["problems", "--json", where],
        "problems all": ["problems", "--json"],
        "bom part": ["bom", where],
        "cuts part": ["bom", "--cuts", where],
        "bom all": ["bom"],
        "spools part": ["spools", where],
        "spools all": ["spools"],
        **{f"{it} part": ["export", f"--format={it}", where] for it in ("jsonl", "csv", "dxf", "pdf", "pcf")},
        "jsonl all": ["export"],
        "release part": ["release", "create", f"p{run}", accept, where],
        "released cuts part": ["bom", "--cuts", f"--release=p{run}"],
        "released csv part": ["release", "export", f"p{run}", "--format=csv"],
        "release all": ["release", "create", f"a{run}", accept],
        "freeze part": ["freeze", f"f{run}", where],
        "thaw part": ["thaw", f"f{run}"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loft", help="the program")
    parser.add_argument("cluster", type=Path, help="the file that `loft up` wrote")
    parser.add_argument("part", help="a query for some 1,500 shapes")
    parser.add_argument("--only", default="", help="a pattern for the names of the commands to run")
    args = parser.parse_args()
    pids = [node["pid"] for node in json.loads(args.cluster.read_text())["nodes"]]
    print(f"{'':20}{'clock':>8}{'command':>8}{'server':>8}")
    with tempfile.NamedTemporaryFile() as file:
        listed = Path(file.name)
        listed.write_text('{"problems": []}')
        before = once_quiet(pids)
        for name, words in commands(args.part, listed).items():
            if not re.search(args.only, name):
                continue
            own, start = own_seconds(), time.monotonic()
            done = subprocess.run([args.loft, *words, f"--cluster={args.cluster}"], capture_output=True, check=False)
            clock, own, after = time.monotonic() - start, own_seconds() - own, once_quiet(pids)
            server, before = max(b - a for a, b in zip(before, after, strict=True)), after
            if name == "problems all":
                listed.write_bytes(done.stdout)
            digest = hashlib.sha256(done.stdout).hexdigest()[:8]
            failure = f"status {done.returncode} {done.stderr.decode()[:100]!r}" if done.returncode else ""
            print(f"{name:20}{clock:8.2f}{own:8.2f}{server:8.2f}  {digest} {failure}", flush=True)


if __name__ == "__main__":
    main()
