"""When a site returns after some minutes at the peak, the other sites' servers stand in work that nobody asked for, and `sync` waits there.

Promises: docs/replication.md (nothing waits for an interim but those who asked), a backlog is shown at 20,000 edits a second,
status says how far a server's settlement is behind.

Steps: play 3,000 edits a second on the full layout. Cut site c off for 3 s, and kill its servers, so that its copies save `unseen` at the others.
Start them again after 150 s. Watch each server's `trailing_rulings`.

Expected: once the unseen edits are shown, the servers that never stopped settle no later than those that have been away.

What happens: the backlog is shown in 15 s, and a read with `sync` ends at the returning site after 35 s. At the six that stayed up it takes 57 to 89 s.
Meanwhile `sync`, exports and problem lists wait at them, arbiters make way one after another, and status gives "1.4 s behind" for them.

Cause: server/src/workers/interim.rs. While cuts wait, each server keeps an interim on its trailing lane. The released edits are overdue for
that, so for each second of new edits `Run::add` has it clone the layout and replay the outage (record/src/forecast.rs `advance_behind`).
The number of replays and their length both grow with the outage. The real cut waits behind them on the same lane, and throws the result away.

`--control` only cuts the site off for as long, so that nothing is saved unseen.
"""

import json
import threading
import time

from kits.peak import CONTROL, say, ship
from loft import given, need

AWAY = ["c-1", "c-2", "c-3"]
with ship() as yard:
    player = yard.load("--clients", 6, "--laptops", 0, "--joiners", 0, "--seconds", 260)
    time.sleep(2)
    yard.cut(("a", "c"), ("b", "c"))
    time.sleep(3)
    if not CONTROL:
        yard.kill(*AWAY)
    time.sleep(150)
    status = lambda name: (
        (json.loads(text)["server"] or {})
        if (answer := yard.http(name, "status", seconds=3))[0] == 200 and (text := answer[1])
        else {}
    )
    say("unseen edits:", unseen := status("a-1")["unseen_edits"])
    given(CONTROL or unseen > 100_000, "too few edits were saved unseen")
    yard.cut()
    if not CONTROL:
        yard.start(*AWAY)
    returned, settled = time.monotonic(), {}

    def read(name):
        while (
            time.monotonic() < returned + 95
            and yard.http(name, "values?attr=P1.x1&sync=true&timeout_ms=30000")[0] != 200
        ):
            time.sleep(0.5)
        settled[name] = round(time.monotonic() - returned)

    readers = [threading.Thread(target=read, args=(name,)) for name in yard.nodes]
    [it.start() for it in readers], [it.join() for it in readers]
    say("seconds until a read with sync ended:", settled)
    need(
        max(settled.values()) <= min(settled.values()) + 20,
        "some servers stood for over 20 s after others had settled it all",
    )
