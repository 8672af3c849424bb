"""A cluster, people at its sites, and commands, for relations and bounds."""

import json
import subprocess
import sys
import time

from loft import LOFT, Cluster, Copy, given, sync

CONTROL = "--control" in sys.argv


class Yard(Cluster):
    """Three sites of one server, whose links can be cut. With --nine, three sites of three."""

    def __init__(self):
        super().__init__("--sites", 3, "--servers", 3 if "--nine" in sys.argv else 1, "--allow-faults")

    def loft(self, *argv, file=None, ok=(0,)):
        argv = [str(a) for a in (LOFT, *argv, "--cluster", file or self.file)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=120, check=False)
        given(ok is None or done.returncode in ok, f"{argv[1:3]}: {(done.stdout + done.stderr)[-400:]}")
        return done

    def person(self, name, site, *flags):
        file = self.dir / f"{name}.json"
        if not file.exists():
            self.loft("user", "add", name, "--role", "editor", "--out", file)
        return Person(self, site, str(file), flags)

    def isolate(self, site):
        self.cut(*((site, other) for other in "abc" if other != site))
        time.sleep(1.5)  # nodes read the file of cuts now and then

    def heal(self):
        self.cut()


class Person(Copy):
    def __init__(self, yard, site, file, flags):
        super().__init__(yard, site, *flags, file=file)
        self.yard, self.file = yard, file

    def loft(self, *argv, **how):
        return self.yard.loft(*argv, file=self.file, **how)

    def box(self, shape, x, y=0, **values):
        return self.edit("create", shape=shape, **{"kind": "box", "x": x, "y": y, "w": 100, "h": 60} | values)

    def relate(self, name, eq):
        """As typing it in the editor does."""
        return self.edit("define", constraint=name, eq=eq, restate=True)

    def move(self, *shapes, **by):
        return self.edit("move", shapes=list(shapes), **by)

    def rules(self):
        """The constraints and checks on this copy, as the lines of an export."""
        path = self.yard.dir / "copy.jsonl"
        self.ask("export", path=str(path))
        return [line for line in map(json.loads, path.read_text().splitlines()) if "shape" not in line]

    def has(self, name):
        return any(name in (line.get("constraint"), line.get("check")) for line in self.rules())

    def problems(self):
        return [f"{p['kind']}: {p['message']}" for p in self.ask("problems")["problems"]]

    def entries(self):
        return self.ask("inbox")["entries"]

    def last_change(self):
        for _ in range(100):
            sync(self)
            changes = json.loads(self.loft("activity", "--json", "--limit", 20).stdout)["changes"]
            if not any(c.get("provisional") for c in changes):
                return changes[0]["change"]
            time.sleep(0.2)
        given(False, "the activity never settled")


def rest(*people, seconds=8):
    """Waits for settlement, and for as long as a server takes to clear up after bounds."""
    sync(*people)
    time.sleep(seconds)
    sync(*people)
