#!/usr/bin/env python3
"""Plays a script against a fresh `loft up --wan-ms 80`, and prints its latencies and what each kind of thread costs.

A thread's figures are for each second, and for each server: ms running / ms waiting for a processor / wake-ups.
They come from Linux's /proc, between two moments of the script.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

Usage = Counter[tuple[str, int]]
MUST_BE_ZERO = ["unsaved", "lost", "violated", "dropped", "unsynced", "mismatches"]


def usage(processes: list[int]) -> Usage:
    """The three fields of schedstat, summed by the threads' names."""
    total: Usage = Counter()
    for thread in (it for process in processes for it in Path(f"/proc/{process}/task").iterdir()):
        try:
            name, fields = (thread / "comm").read_text().strip(), (thread / "schedstat").read_text().split()
        except OSError:
            continue  # It has just ended.
        total.update({(name, index): int(field) for index, field in enumerate(fields)})
    return total


def describe(used: Usage, seconds: float) -> str:
    rates = {
        name: [used[name, index] / unit / seconds for index, unit in enumerate([1e6, 1e6, 1])] for name, _ in used
    }
    rates["all"] = [sum(column) for column in zip(*rates.values())]
    busiest = sorted(rates.items(), key=lambda it: it[1], reverse=True)[:7]
    return "  ".join(f"{name} {ran:.1f}/{waited:.0f}/{woke:.0f}" for name, (ran, waited, woke) in busiest)


def play(args: argparse.Namespace, folder: Path, servers: list[int]) -> bool:
    """Returns whether the run ended right."""
    command = [args.loft, "load", "--cluster", folder / "cluster/cluster.json", "--script", args.script]
    with open(folder / "progress", "w") as progress:
        load = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress)
    while "playing" not in (folder / "progress").read_text():
        if load.poll() is not None:
            raise SystemExit((folder / "progress").read_text())
        time.sleep(0.1)
    time.sleep(args.after)
    before = usage(servers), usage([load.pid])
    time.sleep(args.seconds)
    print("server:", describe(usage(servers) - before[0], args.seconds * len(servers)))
    print("copies:", describe(usage([load.pid]) - before[1], args.seconds).split("  ")[0])
    report = json.loads(load.communicate()[0])
    latencies = {name: report[f"{name}_ms"] for name in ["visible", "saved", "local", "verdict"]}
    print(*(f"{name} {it['p50']}/{it['p99']}/{it['max']}" for name, it in latencies.items() if it), "(p50/p99/max)")
    print("p99 by window:", *(it["visible_ms"]["p99"] for it in report["windows"] if it["visible_ms"]))
    return report["digests"] == 1 and not any(report[name] for name in MUST_BE_ZERO)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options go to `loft up`.")
    parser.add_argument("layout")
    parser.add_argument("script")
    parser.add_argument("--loft", default="target/release/loft")
    parser.add_argument("--after", type=float, default=5, help="when to start counting, in seconds")
    parser.add_argument("--seconds", type=float, default=8, help="for how long")
    args, for_up = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [args.loft, "up", "--dir", f"{folder}/cluster", "--wan-ms", "80", "--import", args.layout, *for_up]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                if not any(line.startswith(b"ready") for line in up.stdout or []):
                    raise SystemExit("the cluster did not start")
                servers = [int(it) for it in subprocess.check_output(["pgrep", "-P", str(up.pid)]).split()]
                if not play(args, Path(folder), servers):
                    raise SystemExit("the run did not end right")
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
