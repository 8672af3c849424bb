"""The steps in which two people work at once: apart, on a branch, or between a preview and the consent to it."""

import json
from collections.abc import Sequence

from loft import sync
from plans.desks import Desk, Json, Yard
from plans.histories import BOXES
from plans.rules import COUNTS, Change, Run, standing
from plans.states import State, resolved, shape_of


def make(desk: Desk, edits: Sequence[Json]) -> list[Change]:
    """Waits for no server."""
    changes, before = [], State(desk)
    for edit in edits:
        edit = resolved(edit, before)
        desk.ask(**edit)
        values = {a: v for it in edit.get("edits", [edit]) for a, v in it.get("values", {}).items()}
        changes.append(Change(None, None, None, before, before := State(desk), {"values": values}))
    return changes


def work_in(changes: Sequence[Change], now: State) -> tuple[list[str], dict[str, str]]:
    """The values and the ties that some changes have left otherwise than they found them, and that show."""
    first, last = (changes[0].before, changes[-1].after) if changes else (now, now)
    values = [a for it in changes for a in standing(it, now) if first[a] != now[a]]
    return values, {
        name: text for name, text in last.ties.items() if first.ties.get(name) != text == now.ties.get(name)
    }


class Crowd(Run):
    def meet(self) -> None:
        sync(*self.desks)
        before = self.catch_up()
        self.changes.append(Change(None, None, self.new_change(), before, self.now, {}))

    def apart(self, edits: list[list[Json]], freezes: bool, first: int) -> None:
        """Both work offline, and the first person may then freeze all that she has. One returns before the other."""
        (ann, _), name = self.desks, f"f{self.n}"
        for desk in self.desks:
            desk.ask("offline")
        work = [make(desk, own) for desk, own in zip(self.desks, edits, strict=True)]
        views = [State(desk) for desk in self.desks]
        if freezes:
            ann.ask("freeze", freeze=name, shapes=list(views[0].shapes))
        for desk in self.desks[first], self.desks[1 - first]:
            desk.ask("online")
            sync(desk)
        sync(*self.desks)
        merged = State(ann)
        for desk, own, view in zip(self.desks, work, views, strict=True):
            self.check_told(desk, *work_in(own, view), view, merged)
            for attr, value in view.values.items():
                self.seen[attr].add(value)
        for freeze in ann.ask("freezes")["freezes"]:
            if freeze["breaches"]:
                self.mend(freeze["freeze"])
            if freeze["freeze"] == name:
                if not edits[0] and all(it["op"] == "turn" for it in edits[1]):
                    self.check("frozen-ties-stay", views[0].differences(merged))
                self.frozen[name] = views[0].shapes
        self.meet()

    def check_told(self, desk: Desk, values: list[str], ties: dict[str, str], view: State, merged: State) -> None:
        entries = [it for it in desk.ask("inbox")["entries"] if it["kind"] != "overwrote"]
        told = {attr for it in entries for attr in it.get("lost", ())}
        told |= {a for it in entries if it["kind"] == "breach" for a in values if shape_of(a) in it["shapes"]}
        untold = [f"{a} {view[a]} -> {merged[a]}" for a in values if view[a] != merged[a] and a not in told]
        untold += [
            it for it in ties.values() if it not in merged.ties.values() and json.dumps(it) not in json.dumps(entries)
        ]
        self.check("lost-is-told", untold and f"{untold}, with the entries {entries}")

    def mend(self, freeze: str) -> None:
        ann, states = self.desks[0], [State(self.desks[0])]
        COUNTS["mend"] += 1
        for ok in (0, 3), None:
            ann.loft("mend", freeze, ok=ok)
            sync(ann)
            states.append(State(ann))
        self.check("moves-nothing", states[0].altered(states[1]))
        self.check("twice-is-once", states[1].differences(states[2]))

    def consent(self, meanwhile: Json, *argv: object) -> bool:
        """A colleague's edit comes between a preview and the consent to it. Says whether the command went ahead."""
        ann = self.desks[0]
        ann.changes()
        preview = ann.plan(*argv, "--dry-run")
        self.edit(1, meanwhile)
        before = self.now
        answer = ann.plan(*argv, f"--yes={preview.body.get('result', 0)}")
        self.meet()
        COUNTS["consent"] += 1
        if "edit" in answer.body:
            self.check_preview(preview, before, self.now)
            self.check("overrides-asked", set(answer.questions) - set(preview.questions))
        else:
            self.check("dry-run", before.differences(self.now))
        return "edit" in answer.body

    def race(self, of: int, meanwhile: Json) -> None:
        change = next((it.id for it in self.changes if it.n == of), None)
        if of in self.releases:
            self.consent(meanwhile, "release", "restore", f"r{of}", "--where", "has id")
        elif change and self.consent(meanwhile, "take-back", change):
            self.taken_back.setdefault(of, []).append((self.n, True))

    def cross(self, shape: str, nudge_wins: bool) -> None:
        """She moves a shape and takes that back, while he nudges it offline. Then she takes it back again."""
        (ann, ben), attr = self.desks, f"{shape}.{'x' if shape in BOXES else 'x1'}"
        before, nudge = self.now, {"op": "move", "shapes": [shape], "dx": 1}
        if not self.edit(0, nudge | {"dx": 100}) or self.now[attr] in (before[attr], None):
            return
        argv = "take-back", self.changes[-1].id, "--yes"
        ann.changes()
        ben.ask("offline")
        if not nudge_wins:
            ben.ask(**nudge)
        is_clean = not ann.plan(*argv).questions and State(ann)[attr] == before[attr]
        if nudge_wins:
            ben.ask(**nudge)
        ben.ask("online")
        self.meet()
        ann.changes()
        COUNTS["cross"] += 1
        answer = ann.plan(*argv)
        self.meet()
        self.taken_back[self.n] = [(self.n, True)]
        got, due = self.now[attr], before[attr] + nudge_wins
        self.check("in-force", is_clean and got != due and f"{attr} is {got}, not {due}, with {answer}")

    def branch(self, edits: list[Json], live: list[Json], meanwhile: Json | None) -> None:
        """The second person works on a branch, and then the first on the live layout. She publishes it."""
        (ann, ben), argv = self.desks, ("branch", "publish", f"b{self.n}")
        ben.loft("branch", "create", argv[2])
        aside = Desk(self.yard, "main", ben.file, "a", "--branch", argv[2])
        sync(aside)
        his = make(aside, edits)
        view = State(aside)
        sync(aside, ann)
        hers = make(ann, live)
        self.meet()
        sync(aside)
        shown = State(aside)
        aside.process.kill()
        for attr, value in [item for it in his for item in it.after.values.items()]:
            self.seen[attr].add(value)
        if meanwhile and self.consent(meanwhile, *argv):
            return
        answer, before, after, asked, told = self.command(ann, lambda _: True, *argv)
        for rule, changes, state in ("overrides-asked", hers, before), ("published", his, view):
            values, ties = work_in(changes, state)
            self.check(rule, told([a for a in values if state[a] != after[a] and not (asked(a) or asked(shape_of(a)))]))
            excused = {
                name
                for shape in state.shapes.keys() - after.shapes.keys()
                if asked(shape)
                for name in state.ties_on(shape)
            }
            gone = [
                text
                for name, text in ties.items()
                if text not in after.ties.values() and not asked(name) and name not in excused
            ]
            self.check(rule, gone and f"{gone}, with questions {answer.questions}")
        if not answer.questions and not meanwhile:
            self.check("published", shown.differences(after))


def play(steps: list[Json]) -> dict[str, str] | None:
    """The rules that some steps break, or None if they could not be run."""
    try:
        with Yard() as yard:
            run = Crowd(yard)
            for step in steps:
                run.n = step["n"]
                getattr(run, step["do"].replace("-", "_"))(**{k: v for k, v in step.items() if k not in ("n", "do")})
            return run.broken
    except SystemExit:
        return None
