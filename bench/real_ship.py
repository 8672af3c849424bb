#!/usr/bin/env python3
"""Takes a real ship through import, load with faults, a release, backup and restore, and checks that one digest comes out.

It prints the seconds that each step took. Where two clients edit meanwhile, it adds the longest that one waited to see
the other's edit, in ms. For a load, that is the longest of any copy, and the 99th percentile.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

PARTS = "reads", "block", "arbiter", "faults", "restore"
QUERY = 'material = "GRE" and weight > 100'
GENERATED_ID = re.compile(r'(?<="shape":")|(?<="constraint":")|\b(?=[A-Z]+\d+\.[a-z])')


def say(step: str, seconds: float, note: str = "") -> None:
    print(f"{step:24} {seconds:6.2f} {note}", flush=True)


class Client:
    """A `loft client`."""

    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(self, answer: str, **request: object) -> Any:
        print(json.dumps(request), file=self.process.stdin, flush=True)
        return next(json.loads(line) for line in self.process.stdout or [] if f'"event":"{answer}"' in line)

    def close(self) -> None:
        self.process.communicate()


class Cluster:
    def __init__(self, args: argparse.Namespace, folder: Path, *flags: str) -> None:
        self.args, self.file, self.restarted = args, folder / "cluster.json", list[subprocess.Popen[bytes]]()
        command = [args.loft, "up", f"--dir={folder}", f"--sites={args.sites}", f"--servers={args.servers}"]
        self.up = subprocess.Popen([*command, *args.up, *flags], stdout=subprocess.PIPE, stderr=args.log)
        if not any(line.startswith(b"ready") for line in self.up.stdout or []):
            sys.exit("the cluster did not start")
        self.described = json.loads(self.file.read_text())

    def close(self) -> None:
        for process in [*self.restarted, self.up]:
            process.terminate()
            process.wait()

    def command(self, *words: object) -> list[str]:
        return [self.args.loft, *map(str, words), f"--cluster={self.file}"]

    def start(self, *words: object) -> subprocess.Popen[str]:
        return subprocess.Popen(self.command(*words), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run(self, *words: object) -> None:
        subprocess.run(self.command(*words), check=True, stdout=subprocess.DEVNULL, stderr=self.args.log)

    def get(self, path: str) -> bytes:
        """The first megabyte of an answer, all of which is read."""
        url = urllib.parse.urljoin(self.described["url"], path)
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.described['secret']}"})
        with urllib.request.urlopen(request) as answer:
            start: bytes = answer.read(1 << 20)
            while answer.read(1 << 20):
                pass
            return start

    def digest(self) -> str:
        with contextlib.closing(Client(self.command("client", "--site=a"))) as client:
            client.ask("synced", op="sync")
            return str(client.ask("digest", op="digest")["digest"])

    def memory(self) -> str:
        status = Path(f"/proc/{self.described['nodes'][0]['pid']}/status").read_text()
        peak, now = (int(size) // 1024 for size in re.findall(r"Vm(?:HWM|RSS):\s*(\d+)", status))
        return f"a server has {now} MB, and had {peak}"


class Probe:
    """Two clients, of which one edits and the other looks for that."""

    def __init__(self, cluster: Cluster) -> None:
        sites = [cluster.described["nodes"][index]["site"] for index in (0, -1)]
        self.author, self.reader = (Client(cluster.command("client", f"--site={site}")) for site in sites)
        self.edits, self.longest = 0, 0.0
        self.edit()

    def edit(self) -> None:
        start, self.edits = time.monotonic(), self.edits + 1
        values = {"V1.status": f"probe {self.edits}"}
        self.author.ask("saved", op="set", values=values)
        while self.reader.ask("values", op="get", attrs=list(values))["values"] != values:
            time.sleep(0.002)
        self.longest = max(self.longest, time.monotonic() - start)

    @contextlib.contextmanager
    def timing(self, step: str) -> Iterator[None]:
        done, start, self.longest = threading.Event(), time.monotonic(), 0.0

        def go_on() -> None:
            self.edit()
            while not done.wait(0.02):
                self.edit()

        thread = threading.Thread(target=go_on)
        thread.start()
        try:
            yield
        finally:
            seconds = time.monotonic() - start
            done.set()
            thread.join()
        say(step, seconds, f"{1e3 * self.longest:.0f}")

    def close(self) -> None:
        self.author.close()
        self.reader.close()


def generate(args: argparse.Namespace, path: Path, what: str, *flags: str) -> Path:
    with path.open("w") as file:
        subprocess.run([args.loft, "generate", what, "--real", *flags], check=True, stdout=file, stderr=args.log)
    return path


def block(args: argparse.Namespace, folder: Path, prefix: str) -> Path:
    """A smaller ship with ids of its own."""
    path = generate(args, folder / f"{prefix}.jsonl", "layout", f"--shapes={args.block}")
    path.write_text(GENERATED_ID.sub(prefix, path.read_text()))
    return path


def wait_for(process: subprocess.Popen[str], words: str) -> None:
    if not any(words in line for line in process.stderr or []):
        sys.exit(f"{process.args!r} never said {words!r}")


@contextlib.contextmanager
def load(cluster: Cluster, script: Path, step: str) -> Iterator[None]:
    with cluster.start("load", f"--script={script}") as run:
        wait_for(run, "playing")
        time.sleep(3)
        start = time.monotonic()
        yield
        seconds = time.monotonic() - start
        output, errors = run.communicate()
    if run.returncode:
        sys.exit(f"the load failed: {errors[-500:]} {output[-500:]}")
    report = json.loads(output.splitlines()[-1])
    waits = (
        f"{it} {report[f'{it}_ms']['max']:.0f}/{report[f'{it}_ms']['p99']:.0f}"
        for it in ("visible", "saved", "verdict")
    )
    say(step, seconds, " ".join(waits))


def reads(cluster: Cluster, probe: Probe) -> None:
    for words in *(["export", f"--format={it}"] for it in cluster.args.formats.split(",")), ["problems"]:
        with probe.timing(" ".join(words)):
            cluster.run(*words)
    query = urllib.parse.quote(QUERY)
    for path in "export", "problems", f"find?where={query}", "constraints", "digest", "values?attr=V1.x&sync=true":
        with probe.timing(f"GET {path.partition('?')[0]}"):
            cluster.get(path)


def faults(cluster: Cluster, lost: Path, kept: Path) -> None:
    """One import dies half way. Each server of a site is killed and started again during another."""
    with cluster.start("import", lost) as doomed:
        wait_for(doomed, "saving: 50%")
        doomed.kill()
    with cluster.start("import", kept) as lasting:
        wait_for(lasting, "saving: 10%")
        for node in cluster.described["nodes"][: cluster.args.servers]:
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(1)
            cluster.restarted.append(subprocess.Popen(node["command"], stderr=cluster.args.log))
            node["pid"] = cluster.restarted[-1].pid
            time.sleep(2)
        errors = lasting.communicate()[1]
    cluster.digest()
    counts = [len(json.loads(cluster.get(f"find?where=id%3D%22{it.stem}V1%22"))["shapes"]) for it in (lost, kept)]
    if lasting.returncode or counts != [0, 1]:
        sys.exit(f"the imports left {counts} of their first valves: {errors[-500:]}")


def hang_arbiter(cluster: Cluster, script: Path) -> None:
    """The arbiter stands still for 5 s, while a client of another site syncs again and again."""
    status = json.loads(subprocess.run(cluster.command("status", "--json"), check=False, capture_output=True).stdout)
    name = next(it["name"] for it in status["nodes"] if it.get("arbiter"))
    arbiter = next(it for it in cluster.described["nodes"] if it["name"] == name)
    site = min((it["site"] for it in cluster.described["nodes"]), key=lambda it: it == arbiter["site"])
    with contextlib.closing(Client(cluster.command("client", f"--site={site}"))) as client:
        client.ask("synced", op="sync")
        with load(cluster, script, "a hung arbiter"):
            for seconds, order in (3, signal.SIGSTOP), (8, signal.SIGCONT):
                threading.Timer(seconds, os.kill, (arbiter["pid"], order)).start()
            times = [time.monotonic()]
            while times[-1] < times[0] + 10:
                client.ask("synced", op="sync")
                times.append(time.monotonic())
    say("its longest sync", max(end - start for start, end in itertools.pairwise(times)))


def voyage(args: argparse.Namespace, folder: Path) -> None:
    size = f"--shapes={args.shapes}"
    ship = generate(args, folder / "ship.jsonl", "layout", size)
    traffic = [f"--{name}={getattr(args, name)}" for name in ("sites", "clients", "rate", "seconds")]
    backup = folder / "ship.loftbackup"
    with contextlib.closing(Cluster(args, folder / "first")) as cluster:
        start = time.monotonic()
        importer = subprocess.Popen(cluster.command("import", ship), stdout=args.log, stderr=args.log)
        _, status, usage = os.wait4(importer.pid, 0)
        if status:
            sys.exit("the import failed")
        say("import", time.monotonic() - start, f"in {usage.ru_maxrss // 1024} MB")
        ship.unlink()
        cluster.digest()
        say("and a copy is synced", time.monotonic() - start, cluster.memory())
        if "reads" in args.parts:
            with contextlib.closing(Probe(cluster)) as probe:
                reads(cluster, probe)
        if {"block", "arbiter", "faults"} & set(args.parts):
            script = generate(args, folder / "script.jsonl", "script", size, *traffic, "--laptops=0", "--joiners=0")
        if "block" in args.parts:
            added = block(args, folder, "added_")
            with load(cluster, script, "load alone"):
                pass
            with load(cluster, script, "import under load"):
                cluster.run("import", added)
        if "arbiter" in args.parts:
            hang_arbiter(cluster, script)
        if "faults" in args.parts:
            lost, kept = block(args, folder, "lost_"), block(args, folder, "kept_")
            with load(cluster, script, "faults under load"):
                faults(cluster, lost, kept)
        if "restore" not in args.parts:
            return
        with contextlib.closing(Probe(cluster)) as probe:
            listed = subprocess.run(cluster.command("problems", "--json"), check=False, stdout=subprocess.PIPE).stdout
            (folder / "problems.json").write_bytes(listed)
            with probe.timing("release"):
                cluster.run("release", "create", "trial", f"--accept-listed={folder}/problems.json")
            with probe.timing("GET backup"):
                cluster.get("backup")
        start = time.monotonic()
        while b"loft_hidden_shapes 0" not in cluster.get("/metrics"):
            time.sleep(1)
        say("the sweep has ended", time.monotonic() - start)
        cluster.run("release", "create", "last", f"--accept-listed={folder}/problems.json")
        digest, start = cluster.digest(), time.monotonic()
        cluster.run("backup", "create", backup)
        say("backup", time.monotonic() - start, f"of {backup.stat().st_size >> 20} MB; {cluster.memory()}")
    start = time.monotonic()
    with contextlib.closing(Cluster(args, folder / "second", f"--restore={backup}")) as cluster:
        say("restore", time.monotonic() - start)
        cluster.run("export", f"--output={ship}")
        released = re.findall(rb'"digest":"(\w+)"', cluster.get("releases/last"))[0].decode()
        subprocess.run([args.loft, "release", "verify", f"--digest={released}", ship], check=True, stdout=args.log)
        if (restored := cluster.digest()) != digest:
            sys.exit(f"the digest was {digest}, and is {restored}")
        print(f"one digest: {digest}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", default=PARTS, help=f"what follows the import; default {' '.join(PARTS)}")
    parser.add_argument("--loft", default="target/release/loft")
    parser.add_argument("--up", action="append", default=[], help="a flag for `loft up`, as in --up=--wan-ms=80")
    parser.add_argument("--dir", default=".", help="where the files and the servers' data go")
    parser.add_argument("--log", type=argparse.FileType("w"), default=os.devnull, help="for the programs' messages")
    parser.add_argument("--formats", default="jsonl,csv,svg,dxf,drawio", help="the exports to time")
    numbers = {
        "shapes": 1_000_000,
        "block": 50_000,
        "sites": 1,
        "servers": 3,
        "clients": 6,
        "rate": 1000,
        "seconds": 25,
    }
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        voyage(args, Path(folder))


if __name__ == "__main__":
    main()
