"""What the scripts about outside formats share: small layouts, a specification, and a plain reader of PCF."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from loft import LOFT, given

CONTROL = "--control" in sys.argv
FOLDER = tempfile.TemporaryDirectory()
SPEC = """bore,elbow90,elbow45,tee,reducer,flange,bend_radius,gap,stock,spool,reducer_part,bend_part
25,38,22,38,51,55.6,38,2,6000,6000,,
40,57,29,57,64,62,57,2,6000,6000,,
50,76,35,64,76,63.5,76,2,6000,6000,{parts[0]},{parts[1]}
150,229,95,143,140,88.9,229,3,6000,6000,,
300,457,190,254,203,114.3,457,3,6000,6000,,
"""


def loft(*argv):
    done = subprocess.run([LOFT, *map(str, argv)], capture_output=True, text=True, check=False)
    return done.returncode, done.stdout, done.stderr


def pipe(name, start, end, bore=50, **more):
    ends = {f"{axis}{n}": value for n, at in ((1, start), (2, end)) for axis, value in zip("xyz", at, strict=False)}
    return {"shape": name, "kind": "pipe", **ends, "bore": bore, "spec": "CS150", "system": "ballast", **more}


def fitting(name, kind, middle, size=(200, 200), **more):
    (x, y), (w, h) = middle, size
    return {"shape": name, "kind": kind, "x": x - w / 2, "y": y - h / 2, "w": w, "h": h, "system": "ballast", **more}


def ties(*equations):
    return [{"constraint": "c" + "".join(filter(str.isalnum, it)), "eq": it} for it in equations]


def joined(one, other):
    """The start of `other` is tied to the end of `one`."""
    return ties(f"{other}.x1 = {one}.x2", f"{other}.y1 = {one}.y2")


def seated(name, on, along):
    """A fitting's middle is so far along a level pipe that runs east."""
    return ties(f"{name}.cx = {on}.x1 + {along}", f"{name}.cy = {on}.y1")


def layout(lines, parts=("", "")):
    """A layout file with these lines and the specification."""
    folder = Path(tempfile.mkdtemp(dir=FOLDER.name))
    given(os.access(LOFT, os.X_OK), "no build of loft")
    lines = [{key: value for key, value in line.items() if value is not None} for line in lines]
    (folder / "in.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    (folder / "spec.csv").write_text(SPEC.format(parts=parts))
    status, _, said = loft(
        "spec", "import", "CS150", folder / "spec.csv", "--into", folder / "in.jsonl", "-o", folder / "out.jsonl"
    )
    given(status == 0, said[-300:])
    return folder / "out.jsonl"


def pcf(file):
    """The exit status and the text."""
    status, text, said = loft("export", "--from", file, "--format", "pcf")
    given(status in (0, 3) and "MATERIALS" in text, said[-300:])
    return status, text


def records(text):
    """Each record as its keyword, its value, and its attributes' values by name."""
    found = []
    for line in filter(str.strip, text.splitlines()):
        name, _, value = line.strip().partition(" ")
        if line[0] == " ":
            found[-1][2].setdefault(name, []).append(value)
        else:
            found.append((name, value, {}))
    return found
