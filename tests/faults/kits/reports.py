"""Small specified piping, made into papers from files, with no cluster."""

import csv
import io
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import loft

CONTROL = "--control" in sys.argv
SPEC = """bore,outside,elbow90,elbow45,tee,reducer,flange,bend_radius,gap,stock,spool
25,33.4,38,22,38,51,55.6,38,2,6000,6000
50,60.3,76,35,64,76,63.5,76,2,6000,6000
80,88.9,114,51,86,89,69.9,114,2,6000,6000
100,114.3,152,64,105,102,76.2,152,3,6000,6000
"""
wrong = []


class Desk(tempfile.TemporaryDirectory):
    def __enter__(self):
        loft.given(os.access(loft.LOFT, os.X_OK), "no build of loft")
        self.dir = Path(super().__enter__())
        return self

    def loft(self, *argv):
        argv = [loft.LOFT, *map(str, argv)]
        return subprocess.run(
            argv,
            cwd=self.dir,
            capture_output=True,
            encoding="utf-8",
            stdin=subprocess.DEVNULL,
            timeout=120,
            check=False,
        )

    def must(self, *argv):
        done = self.loft(*argv)
        loft.given(done.returncode == 0, f"loft {argv}: {done.stderr}")
        return done.stdout

    def layout(self, lines, spec=SPEC):
        """Writes ship.jsonl, which has the specification S, and gives the import's result."""
        (self.dir / "bare.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
        (self.dir / "spec.csv").write_text(spec, encoding="utf-8")
        (self.dir / "ship.jsonl").unlink(missing_ok=True)
        return self.loft("spec", "import", "S", "spec.csv", "--into", "bare.jsonl", "-o", "ship.jsonl")

    def rows(self, *flags):
        return list(csv.DictReader(io.StringIO(self.must("bom", "--from", "ship.jsonl", *flags).lstrip("\ufeff"))))

    def pcf(self):
        return self.must("export", "--from", "ship.jsonl", "--format", "pcf")


def run(name, points, bores=50, **more):
    """Pipes NAME1, NAME2... through some points, tied end to end, with both free ends declared open."""
    lines, count = [], len(points) - 1
    for n, (a, b) in enumerate(itertools.pairwise(points), 1):
        bore = bores[n - 1] if isinstance(bores, list) else bores
        pipe = {"shape": f"{name}{n}", "kind": "pipe", "bore": bore, "spec": "S", **more}
        pipe |= dict(zip(("x1", "y1", "z1"), a, strict=False)) | dict(zip(("x2", "y2", "z2"), b, strict=False))
        lines.append(
            pipe | ({"start_open": "next block"} if n == 1 else {}) | ({"end_open": "next block"} if n == count else {})
        )
    for n in range(2, count + 1):
        lines += [{"constraint": f"{name}{n}{it}", "eq": f"{name}{n}.{it}1 = {name}{n - 1}.{it}2"} for it in "xy"]
    return lines


def fitting(name, kind, pipe, x, y=0, w=270, **more):
    """A fitting that is tied into a level pipe which starts at x = 0."""
    quoted = "'" + name + "'"
    return [
        {"shape": name, "kind": kind, "x": x, "y": y - 90, "w": w, "h": 180, "facing": "right", **more},
        {"constraint": f"s{name}x", "eq": f"{quoted}.x = {pipe}.x1 + {x}", "adjust": [f"{quoted}.x"]},
        {"constraint": f"s{name}y", "eq": f"{quoted}.cy = {pipe}.y1", "adjust": [f"{quoted}.y"]},
    ]


def records(pcf):
    """Each record of a PCF: its first line, and its other lines as (name, value)."""
    found = []
    for line in pcf.splitlines():
        if line.startswith(" "):
            found[-1][1].append(tuple((line.split(None, 1) + [""])[:2]))
        else:
            found.append((line, []))
    return found


def judge(case, ok, said):
    print(f"{'ok' if ok else 'WRONG'}: {case}: {said}")
    if not ok:
        wrong.append(case)


def finish():
    loft.need(not wrong, f"{len(wrong)} wrong")
