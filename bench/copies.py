#!/usr/bin/env python3
"""Times the feed to many copies that hold no layout, at six sites 80 ms apart, and checks that each got every edit.

Each run has a fresh cluster, and several programs take turns. Other flags go to `swarm`, whose `--help` lists them.
A row has its report, and the mean processor time of the first site's servers in ms a second, over the timed seconds.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

from main_job import running, usage

# Edits begin after three seconds, and are timed from two later.
UNTIMED_SECONDS = 5
# Every smaller packet counts as this many bytes.
PACKET_BYTES = 8_000


def cap(ports: list[str], packets: int) -> None:
    """Has all TCP packets to and from these ports share one limit."""
    rate, burst = 8 * PACKET_BYTES * packets, 10 * PACKET_BYTES
    limit = f"rate {rate}bit mpu {PACKET_BYTES} burst {burst} cburst {burst} quantum {PACKET_BYTES}"
    match = "filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip"
    lines = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb {limit}"]
    lines += [f"{match} {end} {port} 0xffff flowid 1:1" for port in ports for end in ("sport", "dport")]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def measure(args: argparse.Namespace, loft: str, flags: list[str]) -> tuple[str, bool]:
    up = ["--sites=6", "--wan-ms=80", *["--relays=2"] * bool(args.packets), *args.up]
    with tempfile.TemporaryDirectory(dir=args.dir) as folder, running(loft, Path(folder) / "data", *up) as cluster:
        nodes = json.loads(cluster.read_text())["nodes"]
        near = [node for node in nodes if node["site"] == nodes[0]["site"]]
        pids = [node["pid"] for node in near if node["role"] == "server"]
        if args.packets:
            cap([node["address"].rpartition(":")[2] for node in near if node["role"] == "relay"], args.packets)
        command = [args.swarm, f"--cluster={cluster}", f"--seconds={args.seconds}", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as swarm:
            time.sleep(UNTIMED_SECONDS)
            before = usage(pids)
            time.sleep(args.seconds)
            after = usage(pids)
            report = swarm.communicate()[0].strip()
        if args.packets:
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        return f"{report} {1e3 * (after[1] - before[1]) / (after[0] - before[0]):.0f}", swarm.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--loft", action="append", help="a program to time; default target/release/loft")
    parser.add_argument("--swarm", default="target/release/swarm", help="default %(default)s")
    parser.add_argument("--up", action="append", default=[], help="a flag for `loft up`, as in --up=--sites=3")
    parser.add_argument("--dir", default=".", help="where the servers keep their data")
    parser.add_argument(
        "--packets",
        type=int,
        help="give each site two relays, and the first site's copies only so many packets a second in all."
        " It runs in a network namespace of its own, and needs `unshare`, `ip` and `tc`",
    )
    parser.add_argument("--is-apart", action="store_true", help=argparse.SUPPRESS)
    for name, default in ("runs", 1), ("seconds", 8):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args, flags = parser.parse_known_args()
    if args.packets and not args.is_apart:
        os.execvp("unshare", ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv, "--is-apart"])
    if args.is_apart:
        subprocess.run(["ip", "link", "set", "lo", "up", "txqueuelen", "10000"], check=True)
    is_right = True
    for _, loft in product(range(args.runs), args.loft or ["target/release/loft"]):
        row, ended_right = measure(args, loft, flags)
        is_right &= ended_right
        print(row, loft, *["FAILED"] * (not ended_right), flush=True)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
