#!/usr/bin/env python3
"""Times a small layout behind a machine's port: on a lossy line, through the door, or beside a flood.

    bench/neighbours.py lossy|door|flood DIR PORT LOFT...

Each program is run three times, by turns. Under `taskset`, a flood competes for just those cores.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SHAPES = "--shapes 1000"


class Yard:
    def __init__(self, program: str, folder: Path, port: str) -> None:
        self.program, self.folder, self.port = os.path.abspath(program), folder, port
        self.file = folder / "cluster.json"

    def start(self, words: str, **options: Any) -> subprocess.Popen[bytes]:
        command = [self.program, *words.split()]
        return subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, **options)

    def start_client(self, words: str) -> subprocess.Popen[bytes]:
        """Clients stand for other computers, so they may use every core."""
        cores = range(os.cpu_count() or 1)
        return self.start(words, start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def run(self, words: str) -> bytes:
        process = self.start_client(words)
        output = process.communicate()[0]
        assert process.returncode == 0, (words, output)
        return output

    @contextlib.contextmanager
    def up(self, options: str) -> Iterator[None]:
        process = self.start(f"up --dir {self.folder} --port {self.port} {options}", start_new_session=True)
        try:
            assert process.stdout and process.stdout.readline()
            yield
        finally:
            process.terminate()
            process.wait()

    def fill(self, layout: str, script: str) -> None:
        if layout != "main":
            self.run(f"layout create {layout}")
        (self.folder / "ship.jsonl").write_bytes(self.run(f"generate layout {SHAPES}"))
        self.run(f"import ship.jsonl --layout {layout}")
        (self.folder / layout).write_bytes(self.run(f"generate script {SHAPES} --laptops 0 --joiners 0 {script}"))

    def doors_s(self) -> float:
        machines = json.loads(self.file.read_text()).get("machines", [])
        stats = [Path(f"/proc/{machine['pid']}/stat").read_text().split() for machine in machines]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100

    def play(self, label: str, layout: str, options: str = "") -> None:
        before_s = self.doors_s()
        result = json.loads(self.run(f"load --script {layout} {options or '--layout ' + layout}"))
        name, doors_s = Path(self.program).name, self.doors_s() - before_s
        print(f"{name}, {label}: {result['visible_ms']}, doors {doors_s:.2f} s", flush=True)


def lossy(yard: Yard) -> None:
    with yard.up(""):
        yard.run("certificates --cluster nodes.json")
    with yard.up("--wan-ms 80 --wan-loss 2"):
        for layout in ["main", "hull"]:
            yard.fill(layout, "--clients 6 --rate 1000 --seconds 8")
            yard.play(layout, layout)


def door(yard: Yard) -> None:
    with yard.up("--sites 1 --machines 3"):
        yard.fill("main", "--sites 1 --clients 240 --rate 300 --seconds 8")
        yard.play("handed over", "main")
        (yard.folder / "door.json").write_text(json.dumps(json.loads(yard.file.read_text()) | {"machines": []}))
        yard.play("through the door", "main", "--cluster door.json")


def flood(yard: Yard) -> None:
    with yard.up("--sites 1 --machines 3"):
        yard.fill("calm", "--sites 1 --clients 3 --rate 100 --seconds 8")
        yard.play("alone", "calm")
        yard.fill("flood", "--sites 1 --clients 9 --rate 60000 --seconds 11")
        process = yard.start_client("load --script flood --layout flood")
        time.sleep(2)
        yard.play("beside a flood", "calm")
        process.terminate()
        process.wait()


if __name__ == "__main__":
    kind, root, port, *programs = sys.argv[1:]
    for program in 3 * programs:
        folder = Path(root).absolute() / "neighbours"
        folder.mkdir()
        try:
            {"lossy": lossy, "door": door, "flood": flood}[kind](Yard(program, folder, port))
        finally:
            shutil.rmtree(folder)
