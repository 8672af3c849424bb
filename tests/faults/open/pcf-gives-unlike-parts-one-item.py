"""The PCF's list of materials gives unlike parts one item, with the description of whichever came first.

Promise: the PCF's `ITEM-CODE` "is the part number, or else a description" (fabrication.md). Readers count and order by that code.
Steps: a specification has `reducer_part`, which is one cell for each larger bore. A line goes from 80 to 100 to 50. Export a PCF.
Expected: the 100 x 50 reducer is not described as another reducer. Loft's own bill has two rows for them.
Got: both are `RED-100`, and MATERIALS says "reducer 100 x 80", with status 0 and no word. So two of 100 x 80 are ordered, and none of 100 x 50.
So it is with `bend_part` (a bend of 60 degrees is listed as 30), with one `pipe_part` for several bores (all are DN80), and, with no part
numbers at all, with a gate valve and a check valve (both are `S-valve-DN50`).

Cause: export/pcf.rs `record` does `materials.entry(code).or_insert(description)`, and its description of a valve lacks the type.
A row has one `reducer_part` and one `bend_part`, whatever the smaller bore or the angle.

--control: the specification has no part numbers, and the valves have their own.
"""

import re

import loft
from kits.reports import CONTROL, SPEC, Desk, finish, fitting, judge, records, run


def spec(column, code):
    head, *rows = SPEC.splitlines()
    return (
        SPEC if CONTROL else "\n".join([f"{head},{column}", *(f"{it},{code.format(it.split(',')[0])}" for it in rows)])
    )


def check(desk, case, lines, spec, keyword, is_true):
    """Each record of a keyword must have an item that is its own, or whose description is not that of another."""
    loft.given(desk.layout(lines, spec).returncode == 0, "the layout was refused")
    done = desk.loft("export", "--from", "ship.jsonl", "--format", "pcf")
    found = records(done.stdout)
    items = {head.split(None, 1)[1]: dict(more)["DESCRIPTION"] for head, more in found if head.startswith("ITEM-CODE")}
    parts = [more for head, more in found if head == keyword]
    loft.given(len(parts) > 1 or done.returncode, f"the PCF has no two of {keyword}")
    codes = [dict(it)["ITEM-CODE"] for it in parts]
    ok = (
        done.returncode != 0
        or len(set(codes)) == len(codes)
        or is_true
        and all(is_true(it, items[code]) for it, code in zip(parts, codes, strict=False))
    )
    judge(case, ok, [(it, items[it]) for it in codes])


def bores(part):
    return {value.split()[3] for name, value in part if name == "END-POINT"}


def has_its_bores(part, said):
    return set(re.findall(r"\d+", said)) <= bores(part)


def has_its_angle(part, said):
    return all(abs(float(it) * 100 - float(dict(part)["ANGLE"])) < 1 for it in re.findall(r"([\d.]+) deg", said))


with Desk() as desk:
    line = run("P", [(0, 0, 0), (1000, 0, 0), (2000, 0, 0), (3000, 0, 0)], [80, 100, 50])
    check(
        desk,
        "reducers 100 x 80 and 100 x 50",
        line,
        spec("reducer_part", "RED-{}"),
        "REDUCER-CONCENTRIC",
        has_its_bores,
    )
    check(desk, "pipe of 80, 100 and 50", line, spec("pipe_part", "A106-B"), "PIPE", has_its_bores)
    bent = run("P", [(0, 0, 0), (1000, 0, 0), (1866.025, 500, 0), (1866.025, 1500, 0)])
    check(desk, "bends of 30 and 60 degrees", bent, spec("bend_part", "BEND-{}"), "BEND", has_its_angle)
    valves = [
        fitting(f"V{n}", "valve", "P1", 1000 * n, valve_type=it, part=it if CONTROL else "")
        for n, it in enumerate(("gate", "check"), 1)
    ]
    check(desk, "a gate valve and a check valve", sum(valves, run("P", [(0, 0, 0), (4000, 0, 0)])), SPEC, "VALVE", None)
finish()
