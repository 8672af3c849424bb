"""G1, C19: the activity lists each gesture with all that it did, and a further attribute holds a number or a text.

Steps: change V's `material` from 316 to "316L", and its `grade` from "A" to 5. Ask the activity what each change did.
Expected: `material 316 -> "316L"` and `grade "A" -> 5`.
Happened: `material null -> "316L"` and `grade "A" -> null`, under "set material, material of V". The JSON has the key twice, as in
`"before":{"material":316,"material":null}`, so a parser keeps the `null`. That is the
error value, so the old material and the new grade are both reported wrongly. --control keeps each type.

Cause: the number and the text of one name are two cells (journal/one-name-one-value.md). The activity lists each cell's change under
the one name, and a reader's later entry replaces its earlier.
"""

import json

from kits.leads import CONTROL, ONE, box, last_change, ok, put, save
from loft import Cluster, Copy, need

with Cluster(*ONE) as cluster:
    ann, wrong = Copy(cluster, "a"), []
    save(ann, box("V", material=316, grade="A"))
    for name, old, new in [("material", 316, 304 if CONTROL else "316L"), ("grade", "A", "B" if CONTROL else 5)]:
        save(ann, put({f"V.{name}": new}))
        change = last_change(cluster)["change"]
        text = ok(cluster, "activity", "--change", change)
        if f"{name} {json.dumps(old)} -> {json.dumps(new)}" not in text:
            wrong.append(
                f"{name} went from {old!r} to {new!r}:\n{text}{ok(cluster, 'activity', '--change', change, '--json')}"
            )
    need(not wrong, "\n".join(wrong))
