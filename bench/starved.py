#!/usr/bin/env python3
"""Times full copies that share too few cores: what an edit costs each, and how long after the first the last shows it.

Two sites are 80 ms apart. The copies are all at the second, and each makes as many edits as one of `--clients`. A few
copies at the first site, on other cores, make the rest. Several programs take turns as the measured copies, on one
cluster of the first program.

A row has the µs that an edit costs a copy's thread, with the kernel's part; what the player's own threads add to that;
a copy's wake-ups a second; and for the other site's edits the ms to the first copy, and from it to the last.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from hosts import threads
from main_job import running

HEADS = "µs player wakes first p99 to-last p99 max"
AUTHORS = 4
# The parts start two seconds after they have met, and the script's first second is left out.
UNTIMED_SECONDS = 1


def generate(args: argparse.Namespace, what: str, *flags: str) -> str:
    command = [args.loft[0], "generate", what, f"--shapes={args.shapes}", f"--seed={args.seed}", *flags]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def write_script(args: argparse.Namespace, seed: int, path: Path) -> None:
    """Odd clients are the measured ones."""
    flags = {"script-seed": seed, "clients": args.clients, "rate": args.rate, "seconds": args.seconds}
    text = generate(args, "script", "--laptops=0", "--joiners=0", *(f"--{name}={it}" for name, it in flags.items()))
    with path.open("w") as file:
        for line in map(json.loads, text.splitlines()):
            client = line["client"]
            line["client"] = 2 * client + 1 if client < args.copies else 2 * (client % AUTHORS)
            print(json.dumps(line), file=file)


def confine(pid: int, cores: list[int]) -> None:
    """Copies open and end with the others' cores, which is quicker."""
    subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], check=False, capture_output=True)


def watch(pid: int, seconds: float) -> Counter[tuple[str, int]]:
    """What a process's threads do in so long. Each counts apart, since those that opened the copies end meanwhile."""
    tasks = Path(f"/proc/{pid}/task")
    before = {task: threads([task]) for task in tasks.iterdir()}
    time.sleep(seconds)
    return sum((threads([task]) - before.get(task, Counter()) for task in tasks.iterdir()), Counter())


def measure(args: argparse.Namespace, loft: str, cluster: Path, script: Path) -> tuple[str, bool]:
    def start(program: str, part: int) -> subprocess.Popen[str]:
        command = [program, "load", f"--cluster={cluster}", f"--script={script}"]
        command += [f"--part={part}/2", f"--result={script}.{part}"]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    with start(args.loft[0], 0) as authors, start(loft, 1) as copies:
        if "playing\n" not in (copies.stderr or []):
            authors.terminate()
            return "the copies did not open", False
        confine(copies.pid, args.cores)
        time.sleep(2 + UNTIMED_SECONDS)
        used = watch(copies.pid, seconds := args.seconds - 2 * UNTIMED_SECONDS)
        time.sleep(UNTIMED_SECONDS + 1)
        confine(copies.pid, args.others)
        for part in copies, authors:
            part.communicate()
    command = [args.loft[0], "report", f"{script}.0", f"{script}.1"]
    merged = subprocess.run(command, check=False, capture_output=True, text=True)
    if not merged.stdout:
        return merged.stderr, False
    part, edits = json.loads(merged.stdout)["spread"]["parts"][1], seconds * args.rate * args.copies
    player_ns = sum(ns for (name, index), ns in used.items() if index == 0 and name != "copies")
    row = f"{used['copies', 0] / edits / 1e3:8.2f}{player_ns / edits / 1e3:8.2f}"
    figures = [used["copies", 2] / seconds / args.copies, part["first_ms"]["p50"], part["first_ms"]["p99"]]
    figures += [part["within_ms"][name] for name in ("p50", "p99", "max")]
    return row + "".join(f"{figure:8.1f}" for figure in figures), merged.returncode == 0


def main() -> int:
    def numbers(text: str) -> list[int]:
        return [int(it) for it in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loft", action="append", help="a program to time; default target/release/loft")
    parser.add_argument("--dir", default=".", help="where the servers keep their data")
    parser.add_argument("--up", action="append", default=[], help="a flag for `loft up`, as in --up=--port=7400")
    parser.add_argument("--cluster", type=Path, help="a running one of two sites, with the layout of --seed")
    parser.add_argument("--cores", type=numbers, help="those of the measured copies, as in 0,1; default the first two")
    defaults = {"copies": 25, "shapes": 1_000_000, "rate": 10_000, "clients": 1_500, "seconds": 10, "runs": 1}
    for name, default in (defaults | {"seed": 1, "script-seed": 1}).items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args = parser.parse_args()
    args.loft = args.loft or ["target/release/loft"]
    args.cores = args.cores or sorted(os.sched_getaffinity(0))[:2]
    args.others = sorted(os.sched_getaffinity(0) - set(args.cores))
    os.sched_setaffinity(0, args.others)
    is_right = True
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
        if not args.cluster:
            (folder / "layout").write_text(generate(args, "layout"))
            flags = ["--sites=2", "--wan-ms=80", f"--import={folder}/layout", *args.up]
            args.cluster = stack.enter_context(running(args.loft[0], folder / "data", *flags))
        print("".join(f"{head:>8}" for head in HEADS.split()))
        for nth, (_, loft) in enumerate(product(range(args.runs), args.loft)):
            write_script(args, args.script_seed + nth, folder / "script")
            row, ended_right = measure(args, loft, args.cluster, folder / "script")
            is_right &= ended_right
            print(row, *[loft] * (len(args.loft) > 1), *["FAILED"] * (not ended_right), flush=True)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
