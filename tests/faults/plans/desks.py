"""One small cluster, clients on its layouts, and the commands that take back."""

import json
import re
import subprocess
import threading
import time
from decimal import Decimal
from typing import Any

from loft import LOFT, Cluster, Copy, given, sync
from typing_extensions import Self

Json = dict[str, Any]
Done = subprocess.CompletedProcess[str]
STARTING = threading.Lock()


class Yard(Cluster):
    """One site of one server."""

    def __init__(self) -> None:
        super().__init__("--sites", 1, "--servers", 1)

    def __enter__(self) -> Self:
        with STARTING:  # so that two threads do not choose the same ports
            return super().__enter__()

    def loft(self, *argv: object, file: str | None = None, ok: tuple[int, ...] | None = (0,)) -> Done:
        argv = [str(a) for a in (LOFT, *argv, "--cluster", file or self.file)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=120, check=False)
        given(ok is None or done.returncode in ok, f"{argv[1:3]}: {(done.stdout + done.stderr)[-400:]}")
        return done

    def user(self, name: str) -> str:
        file = str(self.dir / f"{name}.json")
        self.loft("user", "add", name, "--role", "editor", "--out", file)
        return file

    def desk(self, layout: str = "main", file: str | None = None, site: str = "a") -> "Desk":
        return Desk(self, layout, file, site)

    def sister(self, name: str, release: str) -> "Desk":
        self.loft("layout", "create", name, "--from", f"main@{release}")
        return self.desk(name)


class Answer:
    """What `take-back`, `release restore`, `release apply` or `branch publish` said with --json."""

    def __init__(self, done: Done) -> None:
        given(done.stdout.strip(), f"no answer: {done.stderr[-300:]}")
        self.status, self.body = done.returncode, json.loads(done.stdout, parse_float=Decimal)
        self.questions = [f"{q['kind']}: {q['message']}" for q in self.body.get("questions", [])]

    def asks_about(self, *words: str) -> bool:
        return any(all(word in q for word in words) for q in self.questions)

    def names(self, name: str) -> bool:
        return any(re.search(rf"(?<![\w.]){re.escape(name)}(?![\w.])", q) for q in self.questions)

    def __str__(self) -> str:
        return f"exit {self.status}, questions {self.questions}"


class Desk(Copy):
    """One person on one layout: a `loft client`, and the commands."""

    def __init__(self, yard: Yard, layout: str, file: str | None, site: str, *flags: str) -> None:
        super().__init__(yard, site, "--layout", layout, *flags, file=file)
        self.yard, self.layout, self.file = yard, layout, file

    def loft(self, *argv: object, **how: Any) -> Done:
        return self.yard.loft(*argv, "--layout", self.layout, file=self.file, **how)

    def plan(self, *argv: object) -> Answer:
        if argv[0] == "branch" and argv[-1] == "--dry-run":
            argv = "branch", "compare", argv[2]
        done = self.loft(*argv, "--json", ok=(0, 1))
        if "then or now" in done.stderr:  # an earlier restore has deleted all that the query found
            done.stdout = json.dumps({"shapes": [], "defined": 0, "removed": 0})
        self.ask("sync")
        return Answer(done)

    def changes(self) -> list[Json]:
        """The activity, newest first, once all of it is settled."""
        for _ in range(100):
            sync(self)
            changes = json.loads(self.loft("activity", "--json", "--limit", 200).stdout)["changes"]
            if not any(c.get("provisional") for c in changes):
                return changes
            time.sleep(0.2)
        given(False, "the activity never settled")

    def release(self, name: str) -> None:
        """Accepts the problems that the layout has, such as open pipe ends."""
        sync(self)
        listed = self.yard.dir / "problems.json"
        listed.write_text(self.loft("problems", "--json", ok=None).stdout)
        self.loft("release", "create", name, "--accept-listed", listed)
