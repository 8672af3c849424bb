"""Piping with a specification, and the commands that make its papers, on a real cluster."""

import csv
import io
import json
import subprocess
import sys

import loft

CONTROL = "--control" in sys.argv
SPEC = """bore,outside,elbow90,elbow45,tee,reducer,flange,bend_radius,gap,stock,spool
25,33.4,38,22,38,51,55.6,38,2,6000,6000
40,48.3,57,29,57,64,62,57,2,6000,6000
50,60.3,76,35,64,76,63.5,76,2,6000,6000
80,88.9,114,51,86,89,69.9,114,2,6000,6000
100,114.3,152,64,105,102,76.2,152,3,6000,6000
"""
SIZES = {"tank": (1000, 1000), "pump": (440, 440), "tee": (130, 130), "flange": (50, 180), "valve": (270, 180)}


class Shop(loft.Cluster):
    """A cluster with the specification CS150, and a client at site a."""

    def __init__(self, *flags, spec=SPEC):
        super().__init__(*(flags or ("--sites", "1", "--servers", "1")))
        self.spec = spec

    def __enter__(self):
        super().__enter__()
        try:
            self.count = 0
            (self.dir / "spec.csv").write_text(self.spec)
            self.must("spec", "import", "CS150", "spec.csv")
            self.copy = loft.Copy(self, "a")
            self.copy.ask("sync")
        except BaseException:
            self.close()
            raise
        return self

    def loft(self, *argv, cluster=True, sync=True):
        if sync and hasattr(self, "copy"):
            self.copy.ask("sync")
        argv = [loft.LOFT, *map(str, argv), *(["--cluster", self.file] if cluster else [])]
        done = subprocess.run(
            argv,
            cwd=self.dir,
            capture_output=True,
            encoding="utf-8",
            stdin=subprocess.DEVNULL,
            timeout=120,
            check=False,
        )
        if sync and hasattr(self, "copy"):
            self.copy.ask("sync")
        return done

    def must(self, *argv, **how):
        done = self.loft(*argv, **how)
        loft.given(done.returncode == 0, f"loft {argv}: {done.stdout} {done.stderr}")
        return done

    def rows(self, *flags, **how):
        return list(csv.DictReader(io.StringIO(self.loft("bom", *flags, **how).stdout.lstrip("\ufeff"))))

    def cuts(self, *flags, **how):
        """Each pipe's pieces."""
        found = {}
        for row in self.rows("--cuts", *flags, **how):
            found.setdefault(row["id"], []).append(row["length_mm"])
        return found

    def spools(self, *flags, **how):
        return json.loads(self.loft("spools", "--json", *flags, **how).stdout)["spools"]

    def problems(self, *flags, **how):
        return [it["name"] for it in json.loads(self.loft("problems", "--json", *flags, **how).stdout)["problems"]]

    def remakes(self, *releases):
        """What a comparison says of spools."""
        return {
            it["spool"]: it["how"]
            for it in json.loads(self.must("release", "compare", *releases, "--json").stdout)["spools"]
        }

    def tie(self, *equations, adjust=None, copy=None):
        names = []
        for eq in equations:
            self.count += 1
            names.append(f"c{self.count}")
            (copy or self.copy).edit("define", constraint=names[-1], eq=eq, **({"adjust": adjust} if adjust else {}))
        return names

    def place(self, name, kind, cx, cy, copy=None, **more):
        w, h = SIZES[kind][::-1] if more.get("facing") in ("up", "down") else SIZES[kind]
        (copy or self.copy).edit("create", shape=name, kind=kind, x=cx - w / 2, y=cy - h / 2, w=w, h=h, **more)

    def pipe(self, name, start, end, *ties, copy=None, **more):
        """A pipe of CS150. A place is x and y, and perhaps a height."""
        ends = {f"{axis}{n}": it for n, place in ((1, start), (2, end)) for axis, it in zip("xyz", place, strict=False)}
        (copy or self.copy).edit("create", shape=name, kind="pipe", **ends, **{"bore": 50, "spec": "CS150"} | more)
        return self.tie(*ties, copy=copy)

    def seat(self, name, kind, pipe, cx, cy, x1=0, copy=None, **more):
        """A fitting on a pipe that runs along x from `x1`, tied as in the manual's skid."""
        self.place(name, kind, cx, cy, copy=copy, **{"facing": "right"} | more)
        self.tie(f"'{name}'.cx = {pipe}.x1 + {cx - x1}", adjust=[f"'{name}'.x"], copy=copy)
        self.tie(f"'{name}'.cy = {pipe}.y1", adjust=[f"'{name}'.y"], copy=copy)
