"""Thawing thousands of freezes that share one shape keeps every server busy for a long time, with no `sync`, and `loft status` can hang meanwhile.

Promises: freezes may overlap. Steps: on 20 boxes, 5,000 freezes each hold s0 and one other. Thaw them, oldest first.
1,000 take the server 1.2 s, and 5,000 had not ended after 45 s. Freezes of separate blocks that read one datum overlap in the same way: 300 of those take 3.5 s.
Cause (read): `clear_pins` (layout/src/freezes/mod.rs) marks stale every freeze that lay under the thawed one, and `arrange_tiers` sets all their pins again, for each thaw.
`--control` freezes 5,000 separate boxes.
"""

import time
from pathlib import Path

from kits.leads import CONTROL, ONE, box, save, send
from loft import Cluster, Copy, need, sync

with Cluster(*ONE) as yard:
    cpu_s = lambda: (
        sum(map(int, Path(f"/proc/{yard.nodes['a-1']['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100
    )
    ann = Copy(yard, "a")
    save(ann, *[box(f"s{n}", x=n * 30) for n in range(5000)])
    for n in range(5000):
        send(ann, {"op": "freeze", "freeze": f"f{n}", "shapes": [f"s{n}"] if CONTROL else ["s0", f"s{n % 19 + 1}"]})
    sync(ann)
    before_s, began = cpu_s(), time.monotonic()
    for n in range(5000):
        send(ann, {"op": "thaw", "freeze": f"f{n}"})
    send(ann, {"op": "sync", "id": "end"})
    has_ended = ann.find(lambda e: e.get("id") == "end", 120)
    used_s = cpu_s() - before_s
    print(
        f"synced: {bool(has_ended)}, after {time.monotonic() - began:.0f} s, with {used_s:.0f} s of the server's processor time"
    )
    need(has_ended and used_s < 20, "the thaws stalled the server")
