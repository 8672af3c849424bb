"""At the brief's size and rate, `loft changes --follow` takes in under a third of the changes, and falls behind without end.

Promises: a follower misses no change, at 250,000 shapes and 3,000 edits a second. The record keeps about two hours at that rate
, so a follower that loses most of a second each second is then answered with `gap`, and has to export and begin again, only to fall behind again.

Steps: `loft generate layout` and `loft generate script`, with their default size and rate. Run `loft changes --follow` beside them for 90 s.

Expected: the follower stays within some seconds of the present.

What happens: it is 60 to 70 s behind after 90 s, though its server has idle processors and edits show in 70 ms. Each page takes about a
second at first, and longer as the lag grows: 5 s at a lag of 150 s. So the cost of catching up after the load grows with the square of the lag.
A page of 20,000 steps, which only the API can ask for, takes 6.4 s, and so just keeps level.

Cause: activity/src/feed.rs `feed` works out every page afresh. It clones the trailing copy (node/src/past/rewinding.rs), takes it back from the
present to the cursor, and measures each of the page's steps by solving its ripple. loft/src/changes.rs asks for 1,000 steps at a time,
and has no option for more.

`--control` plays 300 edits a second.
"""

import json
import subprocess
import threading
import time

from kits.peak import CONTROL, say, ship
from loft import LOFT, given, need

SECONDS = 90
with ship() as yard:
    player = yard.load(
        "--clients", 6, "--laptops", 0, "--joiners", 0, "--seconds", SECONDS + 30, "--rate", 300 if CONTROL else 3000
    )
    follower = yard.spawn(
        [LOFT, "changes", "--follow", "--site", "b", "--cluster", yard.file], stdout=subprocess.PIPE, text=True
    )
    pages = []  # when each came, and the time of the cut that its cursor is in
    read = lambda: [
        pages.append((time.time(), int(json.loads(line)["cursor"].split(".")[0].split("-")[1], 16) / 1e6))
        for line in follower.stdout
    ]
    threading.Thread(target=read, daemon=True).start()
    for _ in range(SECONDS // 15):
        time.sleep(15)
        given(player.poll() is None and len(pages) > 1, "the load or the follower did not run")
        lag = time.time() - pages[-1][1]
        settled = json.loads(yard.http("b-1", "status")[1])["server"]["unsettled_us"] / 1e6
        say(f"after {len(pages)} pages the follower is {lag:.0f} s behind, and settlement {settled:.1f} s")
    given(settled < 5, "the machine is too slow for the load")
    need(lag < 30, f"the follower is {lag:.0f} s behind after {SECONDS} s")
