"""After thousands of concurrent edits that each create a shape with one id, `loft activity` and `loft inbox` take minutes, and the work outlives them.

Promises: both things stay, and the later is renamed, and the activity's. Steps: a script drafts 12,000 edits through the API, each of which creates `same` in
a place of its own and sets one value, and only then posts them. All are saved, and the layout is right.

What happens: with 18,000 (`--drafts N`), neither command ended in 40 s, and the server went on working for the first after it had been killed.
Cause: perf has 97% in `Registry::name` (layout/src/registry.rs), under `Tally::add`. To name one shape it walks all that share its id.
`--control` gives each shape its own id.
"""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kits.leads import CONTROL, ONE, box, command, http, put, save
from loft import Cluster, Copy, given, need, sync

COUNT = int(sys.argv[sys.argv.index("--drafts") + 1]) if "--drafts" in sys.argv else 12000
with Cluster(*ONE) as yard:
    pid = yard.nodes["a-1"]["pid"]
    cpu_s = lambda: sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100
    ann = Copy(yard, "a")
    save(ann, box("s0"))
    edit = lambda n: {
        "op": "batch",
        "edits": [box(f"n{n}" if CONTROL else "same", x=n % 100 * 30, y=100 + n // 100 * 30), put({"s0.x": n + 1})],
    }
    drafts = [http(yard, "a-1", "drafts", edit(n))[1] for n in range(COUNT)]
    with ThreadPoolExecutor(12) as pool:
        given(
            all(it[0] == 200 for it in pool.map(lambda it: http(yard, "a-1", "edits", it), drafts[::-1])),
            "a draft was not saved",
        )
    sync(ann)
    print("server", pid, flush=True)
    used = {}
    for name in ("activity", "inbox"):
        before_s = cpu_s()
        with contextlib.suppress(subprocess.TimeoutExpired):
            command(yard, name, seconds=25)
        used[name] = round(cpu_s() - before_s, 1)
    print("the server's processor time, for at most 25 s each:", used)
    need(used["activity"] < 8, "the activity hangs")
