#!/usr/bin/env python3
"""Cuts site c off under load, over limited lines, and times the heal.

Beside the load, a client at each site writes the time every 20 ms, and reads the others'.
Another asks for `sync` at the heal.
A wait is the longest that any save took, or the greatest age of what a and b read from each other.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from lines import FREE_MBIT, carried, cluster
from main_job import generate

SITES = "abc"
STEP_S = 0.02
CALM_S = 15


class Probe:
    def __init__(self, args: argparse.Namespace, data: Path, site: str, origin: float) -> None:
        command = [args.loft[0], "client", f"--cluster={data}/cluster.json", f"--site={site}"]
        self.client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.site, self.origin = site, origin
        # Each has the time at which it ended, and the time of what was saved or read.
        self.saves: list[tuple[float, float]] = []
        self.reads: dict[str, list[tuple[float, float]]] = {other: [] for other in SITES}
        self.synced: float | None = None
        self.ready = threading.Event()
        threading.Thread(target=self.listen, daemon=True).start()

    def send(self, **request: object) -> None:
        assert self.client.stdin
        self.client.stdin.write(f"{json.dumps(request)}\n".encode())

    def write(self) -> None:
        self.send(op="create", shape=f"probe{self.site}", kind="box")
        with suppress(BrokenPipeError):
            while True:
                now_ms = round((time.monotonic() - self.origin) * 1000)
                self.send(id=now_ms, op="set", values={f"probe{self.site}.x": now_ms})
                self.send(op="get", attrs=[f"probe{site}.x" for site in SITES])
                time.sleep(STEP_S)

    def listen(self) -> None:
        assert self.client.stdout
        with open(self.client.stdout.fileno(), closefd=False) as lines:
            for event in map(json.loads, lines):
                now = time.monotonic()
                if event["event"] == "ready":
                    self.ready.set()
                elif event["event"] == "synced":
                    self.synced = now
                elif event["event"] == "saved" and event.get("id"):
                    self.saves.append((now, self.origin + event["id"] / 1000))
                for site in SITES:
                    if written_ms := event.get("values", {}).get(f"probe{site}.x"):
                        self.reads[site].append((now, self.origin + written_ms / 1000))


def rewrite(path: Path, value: object) -> None:
    path.with_suffix(".new").write_text(json.dumps(value))
    path.with_suffix(".new").rename(path)


def waits(probes: list[Probe], start: float, end: float) -> str:
    def longest(*lists: list[tuple[float, float]]) -> float:
        return max((at - since for pairs in lists for at, since in pairs if start <= at <= end), default=end - start)

    saves, between = longest(*(it.saves for it in probes)), longest(probes[0].reads["b"], probes[1].reads["a"])
    return f"saves wait {saves:.2f} s, a and b {between:.2f} s"


def heal(args: argparse.Namespace, data: Path, probes: list[Probe], waiters: list[Probe]) -> None:
    rewrite(data / "lines.json", [*json.loads((data / "lines.json").read_text()), {"mbit": args.mbit}])
    time.sleep(5)
    start, before = time.monotonic(), sum(carried(data))
    time.sleep(CALM_S)
    calm_rate = (sum(carried(data)) - before) / CALM_S
    print(f"calm: {waits(probes, start, time.monotonic())}; the lines carry {calm_rate / 1e6:.2f} MB/s", flush=True)
    rewrite(data / "cuts.json", [pair for site in "ab" for pair in ([site, "c"], ["c", site])])
    time.sleep(args.cut)
    rewrite(data / "cuts.json", [])
    healed, before = time.monotonic(), sum(carried(data))
    for probe in waiters:
        probe.send(op="sync")
    time.sleep(args.watch)
    end, total = time.monotonic(), sum(carried(data)) - before
    reads = [pairs for probe in probes for pairs in probe.reads.values()]
    seen = max(next((at for at, written in pairs if written >= healed), end) for pairs in reads)
    settled = max(probe.synced or end for probe in waiters)
    extra = total - calm_rate * args.watch
    print(f"heal: {waits(probes, healed, end)}; seen in {seen - healed:.1f} s, settled in {settled - healed:.1f} s")
    print(f"{total / 1e6:.0f} MB in {args.watch} s, {extra / 1e6:.0f} more than when calm", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", default="ordinary", help="the traffic, as for main_job.py")
    parser.add_argument("--loft", nargs=1, default=["target/release/loft"], help="the program to time")
    parser.add_argument("--mbit", type=float, default=10, help="each line's speed; default 10")
    parser.add_argument("--dir", type=Path, help="a new folder for the cluster, which is kept")
    for name, default in ("cut", 150), ("watch", 30), ("seed", 1), ("clients", 9):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args = parser.parse_args(namespace=argparse.Namespace(generator=None, sites=3, wan_ms="80"))
    args.seconds = 5 + CALM_S + args.cut + args.watch
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        data = args.dir or folder / "data"
        generate(args, args.case, folder)
        with cluster(args, data):
            pass
        subprocess.run([args.loft[0], "certificates", f"--cluster={data}/nodes.json"], check=True, capture_output=True)
        flags = f"--import={folder}/layout.jsonl", f"--wan-mbit={FREE_MBIT}", "--allow-faults"
        stack.enter_context(cluster(args, data, *flags))
        origin = time.monotonic()
        probes, waiters = ([Probe(args, data, site, origin) for site in SITES] for _ in range(2))
        for probe in probes + waiters:
            stack.callback(probe.client.kill)
            probe.ready.wait(60)
        for probe in probes:
            threading.Thread(target=probe.write, daemon=True).start()
        load = [args.loft[0], "load", f"--cluster={data}/cluster.json", f"--script={folder}/script.jsonl", "--hold"]
        with subprocess.Popen(load, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as run:
            any(b"playing" in said for said in run.stderr or [])
            heal(args, data, probes, waiters)
            for probe in probes:
                probe.client.kill()
            _, errors = run.communicate()
        print("the load ended right" if run.returncode == 0 else f"the load FAILED: {errors[-300:]!r}")
        return run.returncode


if __name__ == "__main__":
    sys.exit(main())
