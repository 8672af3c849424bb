"""On a steady line with a round trip of 400 ms, a client stops saving for several seconds, about once a minute, for ever.

Promise: "A slow line is not taken for silence". No wait in docs/waits.md covers a line that is merely long.

Steps: an idle, healthy cluster. One client is 400 ms from it, as on a ship or over a VPN, and makes a small edit every second
for 150 s. The first 30 s do not count, so that it can learn the line. The control is 20 ms away.

Expected: each edit is saved in about 0.4 s.
Happened: most are, and every 40 to 50 s one takes about 10 s, with `not_saving`. At 600 ms it is 15 s, which is past
`--linger-ms`.

Cause: crates/copy/src/dialer.rs takes a doubling of its patience back after every 10 s in which a connection works
(`FORGIVE_US`), whatever round trips it has measured. Once the limit is under the line's round trip, a sound node is left, and
whole rounds of all nodes must time out before it is doubled again.
"""

import time

from kits.clients import CONTROL, behind_a_line
from loft import Cluster, Copy, given, need

with Cluster() as cluster:
    near, far = Copy(cluster, "a"), Copy(cluster, "a", file=behind_a_line(cluster, 0.02 if CONTROL else 0.4))
    began, slow, slowest_near = time.monotonic(), [], 0

    def seconds_to_save(copy, name):
        start = time.monotonic()
        copy.saved(copy.edit("create", shape=f"{name}{next(copy.ids)}", kind="box"), 60)
        return time.monotonic() - start

    while time.monotonic() - began < 150 and len(slow) < 2:
        counts, took = time.monotonic() - began > 30, seconds_to_save(far, "far")
        slow += [round(took, 1)] * (counts and took > 3)
        slowest_near = max(slowest_near, seconds_to_save(near, "near"))
        time.sleep(1)
    given(slowest_near < 2, "the machine is too crowded")
    need(
        not slow,
        f"edits took {slow} s to save, while those of a client beside the cluster took {slowest_near:.2f} s at most",
    )
