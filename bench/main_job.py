#!/usr/bin/env python3
"""Times the main job on this machine: three sites of three servers, 80 ms apart, under a generated load.

A case is some words with commas between: habits, `knots`, `real` for a real ship, and flags of
`loft generate script` such as `rate=10000`. `ordinary` adds nothing, and `backlog=N` has a laptop return
a fifth of the way through with so many edits. `aged` gives the cluster a year's past before the import, and
`aged=N` so many days'. Each run has a fresh cluster, and several programs and cases take turns. Times are in ms. A server's are for each second of the
script's second half, when no copy is opening.

`paste`, `shift`, `scatter`, `relink` and `burst` add one large edit a second: 5,000 shapes are pasted or deleted, moved as a
block, or picked from all over the ship and moved; 1,666 links are replaced; 1,500 single edits are due at once.
`copies=N` folds the clients onto so many copies, and keeps servers off their cores. The columns from `small` on give the
p99 of small edits and of large ones, and the longest that any edit took to be applied on its own copy.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import product
from math import nan
from operator import itemgetter
from pathlib import Path

from hosts import threads
from large_edits import KINDS, add_large_edits

HEADS = "p50 p99 max saved local verdict late join server MB cores small large stall"
SAMPLE_SECONDS = 0.25
# The script waits this long for a backlog to be made.
BACKLOG_MS = 5_000
# For the threads of `loft load` that are no copy's.
SPARE_CORES = 2
# Wakings, runs of clients, and those of them that lose their write.
A_DAY = (10, 1_000, 15)


def generate(args: argparse.Namespace, case: str, folder: Path) -> None:
    layout = ["--seed", str(args.seed)]
    script = {"script-seed": args.seed, "clients": args.clients, "seconds": args.seconds, "laptops": 0, "joiners": 0}
    for word in case.split(","):
        name, is_flag, value = word.partition("=")
        if name == "aged":
            age(args, int(value or 365), folder)
        elif name == "shapes":
            layout.append(f"--{word}")
        elif is_flag:
            script[name] = value
        elif word not in KINDS:
            layout += {"ordinary": [], "knots": ["--knots=3"], "real": ["--real"]}.get(word, ["--habits", word])
    backlog, copies = (int(script.pop(name, 0)) for name in ("backlog", "copies"))
    files = [("layout", "layout", {}), ("script", "script", script)]
    if backlog:
        files.append(("backlog", "script", script | {"clients": 1, "rate": 10, "seconds": backlog // 10}))
    for name, what, flags in files:
        with (folder / f"{name}.jsonl").open("w") as file:
            more = [f"--{flag}={value}" for flag, value in flags.items()]
            command = [args.generator or args.loft[0], "generate", what, *layout, *more]
            made = subprocess.run(command, check=False, stdout=file, stderr=subprocess.PIPE, text=True)
        if made.returncode:
            sys.exit(made.stderr)
    if backlog:
        add_backlog(folder, 200 * args.seconds)
    if kinds := [kind for kind in KINDS if kind in case.split(",")]:
        add_large_edits(folder, kinds, args.seconds, args.seed)
    if copies:
        fold(folder, copies)


def fold(folder: Path, copies: int) -> None:
    """Has a few copies, which stay online, make all the edits. It leaves the numbers of their cores in `cores`."""
    lines = [json.loads(line) for line in (folder / "script.jsonl").read_text().splitlines()]
    edits = [it | {"client": it["client"] % copies} for it in lines if it["op"] not in ("join", "offline", "online")]
    (folder / "script.jsonl").write_text("".join(json.dumps(edit) + "\n" for edit in edits))
    (folder / "cores").write_text(json.dumps(sorted(os.sched_getaffinity(0))[: copies + SPARE_CORES]))


def reserve(cores: list[int], pids: list[int]) -> list[str]:
    """Moves the servers off some cores, and returns the start of a command that runs on those."""
    others = os.sched_getaffinity(0) - set(cores)
    if not others:
        raise RuntimeError(f"the copies need {len(cores)} cores, which leaves the servers none")
    for pid in pids:
        subprocess.run(["taskset", "-apc", ",".join(map(str, others)), str(pid)], check=True, capture_output=True)
    return ["taskset", "-c", ",".join(map(str, cores))]


def add_backlog(folder: Path, return_ms: int) -> None:
    """Client 0 makes all of it offline, in place of its part in the script."""
    script, backlog = (
        [json.loads(line) for line in (folder / f"{name}.jsonl").read_text().splitlines()]
        for name in ("script", "backlog")
    )
    lines = [{"at": 0, "client": 0, "op": "offline"}, *(line | {"at": 0} for line in backlog if line["op"] != "online")]
    lines += [line | {"at": line["at"] + BACKLOG_MS} for line in script if line["client"]]
    lines.append({"at": BACKLOG_MS + return_ms, "client": 0, "op": "online"})
    lines.sort(key=itemgetter("at"))
    (folder / "script.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def usage(pids: list[int]) -> tuple[float, float, float]:
    """The time, the servers' mean processor time so far, and the largest one's megabytes."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    ticks = sum(int(stat[11]) + int(stat[12]) for stat in stats) / len(stats)
    pages = max(int(stat[21]) for stat in stats)
    return time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGE_SIZE") / 1e6


def busiest(pids: list[int], seconds: float) -> str:
    """Waits for so long, and then watches a server's threads for as long: ms of running, of waiting, and wake-ups."""
    time.sleep(seconds)
    tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
    before = threads(tasks)
    time.sleep(seconds)
    used = threads(tasks) - before
    names = sorted({name for name, _ in used}, key=lambda name: -used[name, 0])[:5]
    units = [unit * seconds * len(pids) for unit in (10**6, 10**6, 1)]
    return "".join(
        f" {name} " + "/".join(f"{used[name, at] / unit:.0f}" for at, unit in enumerate(units)) for name in names
    )


def load(args: argparse.Namespace, loft: str, cluster: Path, folder: Path) -> tuple[str, bool]:
    """A row of figures, and whether the run ended right."""
    pids = [node["pid"] for node in json.loads(cluster.read_text())["nodes"]]
    command = ["timeout", str(args.timeout), loft, "load", f"--cluster={cluster}", f"--script={folder}/script.jsonl"]
    if (cores := folder / "cores").exists():
        command = reserve(json.loads(cores.read_text()), pids) + command
    report, log = folder / "report", folder / "log"
    samples: list[tuple[float, float, float]] = []
    watch = None
    with report.open("w") as out, log.open("w") as errors, subprocess.Popen(command, stdout=out, stderr=errors) as run:
        while run.poll() is None:
            if samples or "playing" in log.read_text():
                samples.append(usage(pids))
                if args.threads and not watch:
                    watch = ThreadPoolExecutor().submit(busiest, pids, args.seconds / 2)
            time.sleep(SAMPLE_SECONDS)
    if not (lines := report.read_text().splitlines()):
        return f"no report, status {run.returncode}: {log.read_text()[-200:]!r}", False
    found = json.loads(lines[-1])
    busy = [sample for sample in samples if args.seconds / 2 <= sample[0] - samples[0][0] <= args.seconds]
    figures = [found["visible_ms"][name] for name in ("p50", "p99", "max")]
    figures += [found[f"{name}_ms"]["p99"] for name in ("saved", "local", "verdict", "late", "join")]
    figures += [1e3 * (busy[-1][1] - busy[0][1]) / (busy[-1][0] - busy[0][0]), max(each[2] for each in samples)]
    figures.append(found["windows"][0]["cores"])
    figures += [found.get(f"{name}_ms", {}).get("p99", nan) for name in ("small", "large")] + [found["local_ms"]["max"]]
    row = "".join(f" {figure:7.{int(figure < 1000)}f}" for figure in figures)
    if args.windows:
        row += f" {[round(window['visible_ms']['p99']) for window in found['windows']]}"
    return row + (watch.result() if watch else ""), run.returncode == 0


@contextmanager
def running(loft: str, data: Path, *flags: str) -> Iterator[Path]:
    """The file of a cluster that is ready."""
    log = data.parent / "up"
    command = [loft, "up", f"--dir={data}", *flags]
    with log.open("w") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as up:
        try:
            if not any(line.startswith(b"ready") for line in up.stdout or []):
                raise RuntimeError(f"no cluster: {log.read_text()[-200:]!r}")
            yield data / "cluster.json"
        finally:
            up.terminate()


def age(args: argparse.Namespace, days: int, folder: Path) -> None:
    """Leaves a stopped cluster in `aged`. It is made in memory, since its servers start thousands of times."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        data = Path(scratch) / "data"
        with running(args.loft[0], data, *args.up):
            pass
        subprocess.run([args.ager, data, *(str(days * count) for count in A_DAY)], check=True, stdout=sys.stderr)
        shutil.copytree(data, folder / "aged")


def measure(args: argparse.Namespace, loft: str, folder: Path) -> tuple[str, bool]:
    aged, layout = folder / "aged", folder / "layout.jsonl"
    with tempfile.TemporaryDirectory(dir=folder) as data:
        if aged.exists():
            shutil.copytree(aged, data, dirs_exist_ok=True)
        flags = ["--wan-ms=80", *args.up] + [f"--import={layout}"] * (not aged.exists())
        try:
            with running(loft, Path(data), *flags) as cluster:
                if aged.exists():
                    subprocess.run([loft, "import", layout, f"--cluster={cluster}"], check=True, capture_output=True)
                return load(args, loft, cluster, folder)
        except (RuntimeError, subprocess.CalledProcessError) as error:
            return str(error), False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--loft", action="append", help="a program to time; default target/release/loft")
    parser.add_argument("--generator", help="the program that makes the inputs; default the first")
    parser.add_argument(
        "--ager", default="target/release/examples/age", help="what ages a cluster; default %(default)s"
    )
    parser.add_argument("--up", action="append", default=[], help="a flag for `loft up`, as in --up=--port=7400")
    parser.add_argument("--dir", default=".", help="where the servers keep their data")
    parser.add_argument("--windows", action="store_true", help="add the p99 of each 10 s")
    parser.add_argument("--threads", action="store_true", help="add a server's busiest: running/waiting/wake-ups")
    for name, default in ("runs", 1), ("seed", 1), ("clients", 96), ("seconds", 15), ("timeout", 120):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args = parser.parse_args()
    args.loft = args.loft or ["target/release/loft"]
    print("".join(f"{head:>8}" for head in HEADS.split()))
    is_right = True
    with ExitStack() as stack:
        folders = {case: Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir))) for case in args.cases}
        for case, folder in folders.items():
            generate(args, case, folder)
        for _, (case, folder), loft in product(range(args.runs), folders.items(), args.loft):
            row, ended_right = measure(args, loft, folder)
            is_right &= ended_right
            print(row, case, *[loft] * (len(args.loft) > 1), *["FAILED"] * (not ended_right), flush=True)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
