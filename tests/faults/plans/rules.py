"""Plays a history on real programs, and holds each command to the rules. It has no solver."""

import collections
import json
import re
import time
import urllib.request
from collections.abc import Callable, Sequence
from typing import Any

from loft import given, sync
from plans.desks import Answer, Desk, Json, Yard
from plans.states import LENGTHS, State, field_of, resolved, shape_of

RULES = {
    "dry-run": "A dry run changes nothing, and nor does a command that has a question and no --yes.",
    "preview": "The shapes, values and ties that change are exactly those of the preview.",
    "preview-whole": "The preview of a shape that comes or goes has all its attributes.",
    "own-value-stays": "A value that no constraint computed, and that the command is not about, stays or is asked about.",
    "left-out-stays": "A value of which a question says that it is left out does not change.",
    "no-invented-value": "A bore, text or further attribute becomes only what it once was, or what a constraint gives.",
    "twice-is-once": "Running a command again does nothing more.",
    "distance": "A first take-back moves each position and size back by the change's distance, or asks.",
    "in-force": "After a take-back has crossed a nudge, a repeat reverses the change if the nudge won, and else does nothing.",
    "latest-exactly": "Taking back the latest change gives exactly the layout from before it.",
    "restored": "After a restore, each chosen shape has the release's values and ties, or a question named them.",
    "restored-exactly": "With nothing frozen, restoring every shape gives exactly the release.",
    "applied": "After an apply, each value that differs between the releases is the new one, or was asked about.",
    "applied-exactly": "An apply to an untouched sister gives exactly the new release.",
    "asks-before-deleting": "A take-back or an apply asks before it deletes a shape that shows other work.",
    "no-false-question": "It does not say that a shape was changed or tied if no other change named it or altered it.",
    "returns-whole": "A deleted shape returns with the texts that it had when it was deleted, or it asks.",
    "frozen-stays": "A frozen shape's line of the export never changes.",
    "mend-exactly": "If a deletion is all that has happened since the only freeze, a mend gives exactly what was frozen.",
    "held-only-if-tied": "An edit of a shape that is neither frozen nor tied to anything is not refused as frozen.",
    "moves-nothing": "A removal, a deletion, a freeze and a thaw change no value.",
    "overrides-asked": "A take-back or a publication asks before it changes a value that was typed since, or removes a newer tie.",
    "published": "A publication that asks nothing gives what the branch showed. Work that ceases to show on it is asked about.",
    "lost-is-told": "A value or a tie that two people's work apart makes cease to show is in its author's inbox.",
    "frozen-ties-stay": "A turn that had not heard of a freeze of all its shapes leaves their constraints and checks as they were.",
    "slope-keeps-length": "With nothing locked, frozen or turned, setting one height or moving one shape up or down changes no x.",
}
COUNTS = collections.Counter()


Change = collections.namedtuple("Change", "n who id before after edit")


def standing(change: Change, now: State) -> list[str]:
    """The values that a change typed, and that are still sources with those values."""
    typed = change.edit.get("values", ())
    return [
        a
        for a in typed
        if change.before[a] != change.after[a] == now[a] and a not in now.computed | change.after.computed
    ]


class Run:
    def __init__(self, yard: Yard) -> None:
        self.yard, self.desks = yard, [yard.desk(), yard.desk(file=yard.user("ben"))]
        self.now, self.broken = State(self.desks[0]), {}
        self.changes, self.releases, self.frozen, self.taken_back = [], {}, {}, {}
        self.seen, self.listed = collections.defaultdict(set), set()

    def new_change(self) -> str | None:
        """The change that the activity has gained, unless the last edit left the layout as it was."""
        url = f"http://{self.yard.info['nodes'][0]['address']}/layouts/main/activity?limit=10"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.yard.info['secret']}"})
        with urllib.request.urlopen(request) as answer:
            new = [it["change"] for it in json.load(answer)["changes"] if it["change"] not in self.listed]
        self.listed.update(new)
        return new[-1] if new else None

    def check(self, rule: str, wrong: object) -> None:
        assert rule in RULES
        if wrong:
            self.broken.setdefault(rule, f"step {self.n}: {wrong}")

    def catch_up(self) -> State:
        deadline = time.monotonic() + 30
        while len({desk.ask("digest")["digest"] for desk in self.desks}) > 1:
            given(time.monotonic() < deadline, "the two copies never agreed")
            time.sleep(0.01)
        before, self.now = self.now, State(self.desks[0])
        for lines in self.frozen.values():
            self.check(
                "frozen-stays",
                [self.now.shapes.get(s, s) for s, line in lines.items() if self.now.shapes.get(s) != line],
            )
        for attr, value in [*before.values.items(), *self.now.values.items()]:
            self.seen[attr].add(value)
        return before

    @staticmethod
    def send(desk: Desk, edit: Json, state: State, gesture: int | None = None) -> Json:
        edit = resolved(edit, state)
        desk.events.clear()
        answer = desk.ask("batch", edits=[{"op": "gesture", "gesture": gesture}, edit]) if gesture else desk.ask(**edit)
        if answer["event"] == "applied":
            given(desk.saved(answer["id"]), "an edit was not saved")
            if edit["op"] == "batch":
                desk.ask("sync")
            if edit["op"] in ("define", "freeze", "thaw"):
                desk.wait(lambda event: event["event"] == "verdict")
        return answer

    def edit(self, who: int, edit: Json, gesture: int | None = None) -> Any:
        edit = resolved(edit, self.now)
        answer = self.send(self.desks[who], edit, self.now, gesture)
        before, now, change = self.catch_up(), self.now, self.new_change()
        op, shape = edit["op"], shape_of(next(iter(edit.get("values") or edit.get("shapes") or [""])))
        if answer["event"] == "applied" and op not in ("freeze", "thaw"):
            self.changes.append(Change(self.n, who, change, before, now, edit))
        if answer.get("reason") == "frozen" and op in ("set", "move") and not now.ties_on(shape):
            self.check("held-only-if-tied", not any(shape in it for it in self.frozen.values()) and answer["message"])
        if op in ("remove", "delete", "freeze", "thaw"):
            self.check("moves-nothing", [f"{a} {before[a]} -> {now[a]}" for a in before.altered(now)])
        is_height = "dy" in edit or any(field_of(a).startswith("y") for a in edit.get("values", ()))
        if (
            is_height
            and not self.frozen
            and not any(re.search(r"\.[xy]\d? :=|\.x2 = .*\.y", it) for it in now.ties.values())
        ):
            self.check("slope-keeps-length", [f"{a} {before[a]} -> {now[a]}" for a in before.altered(now) if ".x" in a])
        return answer["event"] == "applied"

    def gesture(self, edits: list[Json], is_slow: bool = True) -> None:
        for who, edit in zip((0, 1, 0) if len(edits) == 3 else (0, 0), edits, strict=False):
            self.edit(who, edit, gesture=None if who else self.n + 1)
            if is_slow:
                sync(*self.desks)

    def freeze(self, shapes: Any, unheard: Sequence[Json] = ()) -> None:
        """The second person makes the `unheard` edits offline, just before it."""
        (ann, ben), name, before = self.desks, f"f{self.n}", self.now
        if not all(shape in before.shapes for shape in shapes):
            return
        if not unheard:
            self.edit(0, {"op": "freeze", "freeze": name, "shapes": shapes})
        else:
            ben.ask("offline")
            for edit in unheard:
                ben.ask(**resolved(edit, before))
            self.send(ann, {"op": "freeze", "freeze": name, "shapes": shapes}, before)
            ben.ask("online")
            sync(ben, ann)
            mends = [
                ann.loft("mend", it["freeze"], ok=(0, 3)).stdout
                for it in ann.ask("freezes")["freezes"]
                if it["breaches"]
            ]
            sync(ann, ben)
            if [it["op"] for it in unheard] == ["delete"] and not self.frozen:
                self.check(
                    "mend-exactly", before.differences(State(ann)) and f"{before.differences(State(ann))}: {mends}"
                )
        self.frozen[name] = {shape: before.shapes[shape] for shape in shapes}
        self.catch_up()
        self.changes += [Change(None, 1, self.new_change(), before, self.now, {})] * bool(unheard)

    def thaw(self, nth: int) -> None:
        if self.frozen:
            name = list(self.frozen)[nth % len(self.frozen)]
            self.edit(0, {"op": "thaw", "freeze": name})
            del self.frozen[name]

    def release(self) -> None:
        if self.now.shapes:
            self.desks[0].release(f"r{self.n}")
            self.releases[self.n] = self.now

    def check_preview(self, preview: Answer, before: State, after: State) -> None:
        deeds = preview.body["shapes"]
        shown = {
            (f"{it['shape']}.{f}", it["after"].get(f, "absent"))
            for it in deeds
            if it["did"] == "alter"
            for f in it["before"] | it["after"]
        }
        self.check("preview", shown ^ {(a, after[a]) for a in before.altered(after)})
        self.check(
            "preview",
            {it["shape"] for it in deeds if it["did"] != "alter"} ^ before.shapes.keys() ^ after.shapes.keys(),
        )
        self.check(
            "preview",
            len(after.ties) - len(before.ties) != preview.body["defined"] - preview.body["removed"] and "the ties",
        )
        for it in (it for it in deeds if it["did"] != "alter"):
            values, state = (it["after"], after) if it["did"] == "create" else (it["before"], before)
            self.check("preview", [(it["shape"], f, v) for f, v in values.items() if state[f"{it['shape']}.{f}"] != v])
            self.check(
                "preview-whole", [a for a in state.values if shape_of(a) == it["shape"] and field_of(a) not in values]
            )

    def command(self, desk: Desk, about: Callable[[str], bool], *argv: object) -> tuple[Any, ...]:
        """Checks what holds for all four commands. `about` says whether it is to change an attribute."""

        def run(*flags: str) -> tuple[Answer, State]:
            return desk.plan(*argv, *flags), State(desk)

        COUNTS[argv[argv[0] != "take-back"]] += 1
        desk.changes()
        before, (preview, state) = State(desk), run("--dry-run")
        self.check("dry-run", before.differences(run()[1] if preview.questions else state))
        answer, after = run("--yes")

        asked = answer.names

        def told(attrs: list[str]) -> object:
            return [f"{a} {before[a]} -> {after[a]}" for a in attrs] and (
                f"{[f'{a} {before[a]} -> {after[a]}' for a in attrs]}, with questions {answer.questions}"
            )

        self.check_preview(preview, before, after)
        altered = before.altered(after)
        self.check("own-value-stays", told([a for a in altered if not (about(a) or a in before.computed or asked(a))]))
        self.check(
            "left-out-stays",
            told([a for a in altered if a not in before.computed and answer.asks_about(f": {a} ", "is left out")]),
        )
        if desk is self.desks[0]:

            def is_new(a: str) -> bool:
                return after[a] not in self.seen[a] | {"absent"} and not any(a in it for it in after.ties.values())

            self.check("no-invented-value", told([a for a in altered if field_of(a) not in LENGTHS and is_new(a)]))
        desk.changes()
        again, last = run("--yes")
        self.check(
            "twice-is-once", after.differences(last) and f"{after.differences(last)}, with questions {again.questions}"
        )
        if desk is self.desks[0]:
            self.now = after
            self.catch_up()
            self.changes += [Change(self.n, None, self.new_change(), before, after, {})] * ("edit" in answer.body)
            self.changes += [Change(None, None, None, after, last, {})] * ("edit" in again.body)
        return answer, before, after, asked, told

    def take_back(self, of: int) -> None:
        parts = [it for it in self.changes if it.n == of]
        parts = [it for it in parts if it.who == parts[0].who]
        if not parts or not parts[0].id:
            given(not parts or not parts[0].before.differences(parts[0].after), "the activity lacks a change")
            return
        later = [it for it in self.changes[self.changes.index(parts[0]) :] if it not in parts]
        touched = {a for it in parts for a in it.before.altered(it.after)}
        answer, before, after, asked, told = self.command(self.desks[0], touched.__contains__, "take-back", parts[0].id)
        is_first, was, became = of not in self.taken_back, parts[0].before, parts[-1].after
        # An earlier take-back of it still stands if it asked nothing, and has not been taken back in its turn.
        if not is_first and not any(had_questions or n in self.taken_back for n, had_questions in self.taken_back[of]):
            self.check(
                "twice-is-once",
                [f"{s} came or went again" for s in before.shapes.keys() ^ after.shapes.keys() if not asked(s)],
            )
        typed = {a for it in later if it.n not in self.taken_back for a in standing(it, before)}
        self.check("overrides-asked", told([a for a in before.altered(after) if a in typed and not asked(a)]))
        self.taken_back.setdefault(of, []).append((self.n, bool(answer.questions) or "edit" not in answer.body))
        if not later and not self.frozen:
            self.check(
                "latest-exactly",
                was.differences(after) and f"{was.differences(after)}, with questions {answer.questions}",
            )
        if is_first and len(parts) == 1 and parts[0].edit:
            moved = [
                a
                for a in touched
                if field_of(a) in LENGTHS and all(it[a] not in (None, "absent") for it in (was, became, before, after))
            ]
            self.check(
                "distance", told([a for a in moved if after[a] - before[a] != was[a] - became[a] and not asked(a)])
            )
        for shape in before.shapes.keys() - after.shapes.keys():
            wrote = [
                a
                for it in later
                for a, v in it.edit.get("values", {}).items()
                if str(before[a]) == str(v) != str(it.before[a])
            ]
            self.check("asks-before-deleting", not asked(shape) and [a for a in wrote if shape_of(a) == shape])

            def is_near(it: Change, shape: str = shape) -> object:
                return not it.edit or shape in str(it.edit) or it.before.ties_on(shape)

            self.check(
                "no-false-question",
                not any(map(is_near, later)) and [q for q in answer.questions if f" {shape} has since" in q],
            )
        for shape in after.shapes.keys() - before.shapes.keys():
            texts = [
                a
                for a in (f"{shape}.part", f"{shape}.label")
                if a not in touched and not asked(a) and not after.ties_on(shape)
            ]
            self.check(
                "returns-whole",
                is_first
                and [
                    f"{a} was {parts[-1].before[a]!r}, is {after[a]!r}"
                    for a in texts
                    if parts[-1].before[a] != after[a]
                ],
            )

    def restore(self, of: int, shapes: Any) -> None:
        release = self.releases.get(of)
        chosen = release and [s for s in release.shapes | self.now.shapes if shapes is None or s in shapes]
        if not chosen:
            return
        where, now = f"id in ({', '.join(chosen)})", self.now

        def about(a: str) -> bool:
            return shape_of(a) in chosen and now[a] != release[a]

        answer, _before, after, asked, _ = self.command(
            self.desks[0], about, "release", "restore", f"r{of}", "--where", where
        )
        wrong = [
            f"{a} is {after[a]}, released {release[a]}"
            for a in release.altered(after)
            if shape_of(a) in chosen and not asked(a)
        ]
        wrong += [s for s in chosen if (s in after.shapes) != (s in release.shapes) and not asked(s)]
        wrong += [
            text
            for s in chosen
            for name, text in release.ties_on(s).items()
            if text not in after.ties.values() and not asked(name)
        ]
        self.check("restored", wrong and f"{wrong}, with questions {answer.questions}")
        if shapes is None and not self.frozen:
            self.check(
                "restored-exactly",
                release.differences(after) and f"{release.differences(after)}, with questions {answer.questions}",
            )

    def apply(self, of: int, own: list[Json]) -> None:
        self.release()
        old, new = self.releases.get(of), self.releases.get(self.n)
        if not (old and new):
            return
        sister = self.yard.sister(f"s{self.n}", f"r{of}")
        for edit in own:
            self.send(sister, edit, State(sister))
        argv = "release", "apply", f"r{of}", f"r{self.n}", "--from", "main"
        answer, before, after, asked, told = self.command(sister, lambda a: old[a] != new[a], *argv)
        self.check(
            "applied",
            told([a for a in old.altered(new) if shape_of(a) in after.shapes and after[a] != new[a] and not asked(a)]),
        )
        gone = [
            s
            for s in before.shapes.keys() - after.shapes.keys()
            if not any(re.search(rf"\b{s}\b", q) for q in answer.questions)
        ]
        self.check("asks-before-deleting", [a for a in old.altered(before) if shape_of(a) in gone])
        if not own:
            self.check(
                "applied-exactly",
                new.differences(after) and f"{new.differences(after)}, with questions {answer.questions}",
            )
