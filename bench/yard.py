#!/usr/bin/env python3
"""Times the main job for many layouts at once, on many machines.

`plan` writes a folder with the cluster file, the certificates, and who does what. Copy it to every host, and run
the other steps from it in the order listed. A step that is not a host's does nothing there.
"""

import argparse
import json
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from datetime import datetime, timezone
from itertools import cycle
from pathlib import Path

from hosts import Watch, watch
from time_goes import describe, explain

HEADS = "copies edits p50 p99 max saved verdict open digests lost cores"
SERVERS_PER_SITE = 3


@dataclass
class Machine:
    name: str
    site: str
    host: str
    port: int
    rack: str


@dataclass
class Work:
    """The load on one layout. Part K is played on the K-th of `hosts`."""

    layout: str
    copies: int
    rate: int
    hosts: list[str]


@dataclass
class Plan:
    machines: list[Machine]
    work: list[Work]
    shapes: int
    # Further flags of `loft generate`, such as {"habits": "selections,pastes"} or {"knots": 4}.
    traffic: dict[str, object]

    @classmethod
    def read(cls) -> "Plan":
        found = json.loads(Path("plan.json").read_text())
        machines, work = [Machine(**it) for it in found["machines"]], [Work(**it) for it in found["work"]]
        return cls(machines, work, found["shapes"], found["traffic"])

    def ship(self) -> dict[str, object]:
        return {"shapes": self.shapes, **self.traffic}

    def sites(self) -> list[str]:
        return list(dict.fromkeys(machine.site for machine in self.machines))

    def at(self, site: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.site == site]

    def founders(self) -> list[Machine]:
        return [machine for site in self.sites() for machine in self.at(site)[:SERVERS_PER_SITE]]


def loft(args: argparse.Namespace, *words: object) -> str:
    return subprocess.run([args.loft, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def generate(args: argparse.Namespace, what: str, **flags: object) -> Path:
    """The same flags give the same file, so each is made once."""
    words = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
    path = Path(args.dir, what + "".join(words) + ".jsonl")
    if not path.exists():
        path.write_text(loft(args, "generate", what, *words))
    return path


def plan(args: argparse.Namespace) -> None:
    """Reads a description of the yard on standard input. docs/workloads.md has its form."""
    yard = json.load(sys.stdin)
    made = Plan([], [], yard["shapes"], yard.get("traffic", {}))
    for site, addresses in yard["machines"].items():
        for number, address in enumerate(addresses, 1):
            host, _, port = address.rpartition(":")
            rack = f"r{(number - 1) % yard.get('racks', len(addresses)) + 1}"
            made.machines.append(Machine(f"{site}-{number}", site, host, int(port), rack))
    for group in yard["work"]:
        players = [cycle(group["players"][site]) for site in made.sites()]
        for _ in range(group["layouts"]):
            hosts = [next(at_site) for _ in range(group["parts_per_site"]) for at_site in players]
            made.work.append(Work(f"ship-{len(made.work) + 1}", group["copies"], group["rate"], hosts))
    loft(args, "init", *(f"{it.site}={it.host}:{it.port}" for it in made.founders()))
    loft(args, "certificates", *(f"{it.name}={it.host}" for it in made.machines))
    Path("plan.json").write_text(json.dumps(asdict(made)))


def start(args: argparse.Namespace) -> None:
    """Starts this host's machines, and leaves them running."""
    yard = Plan.read()
    for it in (machine for machine in yard.machines if machine.host == args.host):
        folder = Path(args.dir, it.name)
        words = ["machine", "join", f"{it.site}={it.host}:{it.port}", f"--name={it.name}", f"--dir={folder}"]
        words += [f"--rack={it.rack}", f"--listen={args.listen}:{it.port}"]
        words += ["--new"] * (it in yard.founders() and not folder.exists())
        with Path(args.out, f"{it.name}.log").open("a") as log:
            machine = subprocess.Popen([args.loft, *words], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        print(it.name, machine.pid)


def create(args: argparse.Namespace, names: list[str], ship: dict[str, object], sites: list[list[str]]) -> None:
    """Imports a ship into the first layout, and starts the others from its release. Those that exist are kept."""
    began, first = time.monotonic(), names[0]
    existing = {layout["name"] for layout in json.loads(loft(args, "layout", "list", "--json"))["layouts"]}
    wanted = [(name, f"--sites={','.join(at)}") for name, at in zip(names, cycle(sites)) if name not in existing]
    if first not in existing:
        loft(args, "layout", "create", *wanted.pop(0))
        loft(args, "import", f"--layout={first}", generate(args, "layout", **ship))
        loft(args, "release", "create", f"--layout={first}", "start")
        print(f"{first} is released after {time.monotonic() - began:.0f} s", flush=True)
    with ThreadPoolExecutor(args.at_once) as pool:
        list(pool.map(lambda words: loft(args, "layout", "create", *words, f"--from={first}@start"), wanted))
    print(f"{len(wanted)} more exist after {time.monotonic() - began:.0f} s")


def fill(args: argparse.Namespace) -> None:
    """Creates the layouts in work. Run it on one host."""
    yard = Plan.read()
    create(args, [work.layout for work in yard.work[: args.layouts]], yard.ship(), [yard.sites()])


def deliver(args: argparse.Namespace) -> None:
    """Creates layouts that nobody opens, each at three sites. Run it on one host."""
    sites = Plan.read().sites()
    threes = [(sites[first:] + sites[:first])[:3] for first in range(len(sites))]
    create(args, [f"delivered-{number + 1}" for number in range(args.layouts)], {"shapes": args.shapes}, threes)


def play_part(args: argparse.Namespace, yard: Plan, work: Work, part: int) -> int:
    size = {**yard.ship(), "clients": work.copies, "sites": len(yard.sites()), "laptops": 0, "joiners": 0}
    seed, rate = args.seed * 1_000 + yard.work.index(work), round(work.rate * args.times)
    script = generate(args, "script", **size, rate=rate, seconds=args.seconds, script_seed=seed)
    stem = Path(args.out, f"{work.layout}.{part}")
    when = datetime.fromtimestamp(args.at, timezone.utc).strftime("%FT%TZ")
    words = [f"--layout={work.layout}", f"--script={script}", f"--part={part}/{len(work.hosts)}"]
    command = [args.loft, "load", *words, f"--result={stem}.result", f"--not-before={when}"]
    with Path(f"{stem}.log").open("w") as log:
        return subprocess.run(command, check=False, stdout=log, stderr=log).returncode


def watch_host(args: argparse.Namespace, yard: Plan) -> None:
    sites = {it.host: it.site for it in yard.machines}
    sites |= {host: site for work in yard.work for host, site in zip(work.hosts, cycle(yard.sites()))}
    if args.host in sites:
        others = [it for it in yard.machines if it.host != args.host] or yard.machines
        near, far = ([(it.host, it.port) for it in others if (it.site == sites[args.host]) == side] for side in (1, 0))
        time.sleep(max(0, args.at + 1 - time.time()))
        seen = watch(near, far, Path(args.dir), args.seconds - 1)
        Path(args.out, f"{args.host}.watch").write_text(json.dumps(asdict(seen)))


def play(args: argparse.Namespace) -> None:
    """Opens this host's copies, and plays their shares from the time --at. Every host also watches itself then."""
    yard = Plan.read()
    parts = [
        (work, part) for work in yard.work[: args.layouts] for part, it in enumerate(work.hosts) if it == args.host
    ]
    with ThreadPoolExecutor(len(parts) or 1) as pool:
        ends = pool.map(lambda it: play_part(args, yard, *it), parts)
        watch_host(args, yard)
        if any(list(ends)):
            sys.exit("a part did not end right: see its log")


def cue(args: argparse.Namespace) -> None:
    """Ends --seconds after this host's copies have begun to play, so a fault that follows it falls during the load."""
    log = next(Path(args.out).glob(f"{Plan.read().work[0].layout}.*.log"))
    while "playing" not in log.read_text():
        time.sleep(0.1)
    time.sleep(args.seconds)
    if "syncing" in log.read_text():
        sys.exit("the load has ended")


def report(args: argparse.Namespace) -> None:
    """Merges the results under --out, once they have been gathered from all hosts. Times are in ms."""
    print("".join(f"{head:>8}" for head in HEADS.split()))
    yard, is_right, reports = Plan.read(), True, []
    for work in yard.work[: args.layouts]:
        command = [args.loft, "report", *Path(args.out).rglob(f"{work.layout}.*.result")]
        merged = subprocess.run(command, check=False, capture_output=True, text=True)
        is_right &= merged.returncode == 0
        if merged.stdout:
            found = json.loads(merged.stdout)
            reports.append((work, found))
            figures = [found["clients"], found["edits"], *(found["visible_ms"][it] for it in ("p50", "p99", "max"))]
            figures += [found[f"{name}_ms"]["p99"] for name in ("saved", "verdict", "open")]
            figures += [found["digests"], found["lost"], found["windows"][0]["cores"]]
            windows = [round(window["visible_ms"]["p99"]) for window in found["windows"]]
            print("".join(f"{figure:8.0f}" for figure in figures), windows, end=" ")
        print(work.layout, merged.stderr.strip())
    watches = {file.stem: Watch(**json.loads(file.read_text())) for file in Path(args.out).rglob("*.watch")}
    machines = [watches[host] for host in {it.host for it in yard.machines} & watches.keys()]
    describe("machines", machines)
    for work, found in reports[: args.explain]:
        describe(f"hosts of the copies of {work.layout}", [watches[host] for host in set(work.hosts)])
        explain(found, work.hosts, machines, watches, len(yard.sites()))
    sys.exit(0 if is_right else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loft", default="./loft", help="the program")
    parser.add_argument("--host", default=socket.gethostname(), help="this host's name in the plan")
    parser.add_argument("--dir", default=".", help="where servers' data and generated files go")
    parser.add_argument("--out", default=".", help="where logs and results go")
    choices = parser.add_subparsers(required=True)
    steps = {
        step: choices.add_parser(step.__name__, help=step.__doc__)
        for step in (plan, start, fill, deliver, play, cue, report)
    }
    for step, flags in steps.items():
        flags.set_defaults(step=step)
    steps[start].add_argument("--listen", default="127.0.0.1", help="the address to listen on")
    for step in fill, play, report:
        steps[step].add_argument("--layouts", type=int, help="only the first so many")
    steps[report].add_argument("--explain", type=int, default=2, help="say where the time goes for so many layouts")
    for step in fill, deliver:
        steps[step].add_argument("--at-once", type=int, default=4)
    steps[deliver].add_argument("--layouts", type=int, default=500)
    steps[deliver].add_argument("--shapes", type=int, default=250_000)
    steps[play].add_argument("--at", type=int, required=True, help="seconds since 1970, the same on every host")
    steps[play].add_argument("--seconds", type=int, default=30)
    steps[play].add_argument("--seed", type=int, default=1)
    steps[play].add_argument("--times", type=float, default=1, help="multiplies every rate")
    steps[cue].add_argument("--seconds", type=float, default=10)
    args = parser.parse_args()
    args.step(args)


if __name__ == "__main__":
    main()
