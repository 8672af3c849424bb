#!/usr/bin/env python3
"""Times the main job on this machine over limited lines, and counts what they carry.

A line is MBIT or MBIT/LOSS, such as `1/0.5`. Each has a fresh cluster, whose lines are limited once its copies are open.
Times are in ms. The Mbit/s are each way, with headers, over the script's second half: the mean and the busiest line's.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from main_job import generate

HEADS = "p50 p99 max saved verdict mean busiest"
FREE_MBIT = 100_000


@contextmanager
def cluster(args: argparse.Namespace, data: Path, *flags: str) -> Iterator[None]:
    command = [args.loft[0], "up", f"--dir={data}", f"--sites={args.sites}", f"--wan-ms={args.wan_ms}", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
        try:
            if not any(line.startswith(b"ready") for line in up.stdout or []):
                sys.exit("the cluster did not start")
            yield
        finally:
            up.terminate()


def carried(data: Path) -> list[int]:
    return [json.loads(path.read_text())["carried_bytes"] for path in sorted(data.glob("line-*.json"))]


def measure(args: argparse.Namespace, folder: Path, data: Path, line: str) -> bool:
    if not args.tcp:
        with cluster(args, data):
            pass
        subprocess.run([args.loft[0], "certificates", f"--cluster={data}/nodes.json"], check=True, capture_output=True)
    load = [args.loft[0], "load", f"--cluster={data}/cluster.json", f"--script={folder}/script.jsonl"]
    with (
        cluster(args, data, f"--import={folder}/layout.jsonl", f"--wan-mbit={FREE_MBIT}"),
        subprocess.Popen(["timeout", str(args.timeout), *load], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as run,
    ):
        any(b"playing" in said for said in run.stderr or [])
        mbit, _, loss = line.partition("/")
        rules = json.loads((data / "lines.json").read_text())
        (data / "lines.new").write_text(json.dumps([*rules, {"mbit": float(mbit), "loss_percent": float(loss or 0)}]))
        (data / "lines.new").rename(data / "lines.json")
        time.sleep(args.seconds / 2)
        before = carried(data)
        time.sleep(args.seconds / 2)
        rates = [(end - start) * 16e-6 / args.seconds for start, end in zip(before, carried(data), strict=True)]
        report, errors = run.communicate()
    if not report:
        print(f"no report, status {run.returncode}: {errors[-200:]!r}", line, flush=True)
        return False
    found = json.loads(report.splitlines()[-1])
    times = [found["visible_ms"][name] for name in ("p50", "p99", "max")]
    times += [found[f"{name}_ms"]["p99"] for name in ("saved", "verdict")]
    row = "".join(f"{figure:8.1f}" for figure in times) + f"{sum(rates) / len(rates):8.2f}{max(rates):8.2f}"
    windows = [round(window["visible_ms"]["p99"]) for window in found["windows"]]
    print(row, line, windows, *["FAILED"] * (run.returncode != 0), flush=True)
    return run.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", nargs="+")
    parser.add_argument("--case", default="ordinary", help="the traffic, as for main_job.py")
    parser.add_argument("--loft", nargs=1, default=["target/release/loft"], help="the program to time")
    parser.add_argument("--wan-ms", default="80", help="as for `loft up`; default 80")
    parser.add_argument("--tcp", action="store_true", help="without TLS, and so without QUIC")
    for name, default in ("sites", 3), ("seed", 1), ("clients", 96), ("seconds", 20), ("timeout", 120):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args = parser.parse_args(namespace=argparse.Namespace(generator=None))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        generate(args, f"{args.case},sites={args.sites}", folder)
        outcomes = [measure(args, folder, folder / str(turn), line) for turn, line in enumerate(args.lines)]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
