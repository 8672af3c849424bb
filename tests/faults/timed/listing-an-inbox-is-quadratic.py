"""Every page of an inbox costs as much as all of it, so `loft inbox` takes minutes after one large concurrent move.

Promises: Steps: Ann and Ben each move the same 100,000 boxes, unseen. A page of 1,000 entries then takes the server 1 s of processor time, and
takes it from 0.3 to 1.6 GB. `loft inbox` needs 200 pages, and had not ended after 110 s; `--dismiss-all` lists first. With 20,000 boxes it takes 8 s of processor time.
Cause: api/src/inbox.rs `list` copies, gathers and sorts all open entries, and clones the layout, for each page. `--control` moves 2,000 of the boxes.
"""

from pathlib import Path

from kits.leads import CONTROL, ONE, box, http, save
from loft import Cluster, Copy, given, need, sync

with Cluster(*ONE) as yard:
    cpu_s = lambda: (
        sum(map(int, Path(f"/proc/{yard.nodes['a-1']['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / 100
    )
    ann, ben = Copy(yard, "a"), Copy(yard, "a")
    save(ann, *[box(f"s{n}", x=n % 500 * 30, y=n // 500 * 30) for n in range(100000)])
    sync(ben)
    shapes = [f"s{n}" for n in range(2000 if CONTROL else 100000)]
    ann.ask("offline")
    ann.edit("move", shapes=shapes, dx=5), ben.edit("move", shapes=shapes, dx=7)
    ann.ask("online")
    sync(ann, ben)
    before_s = cpu_s()
    given(all(http(yard, "a-1", "inbox", timeout_ms=60000)[0] == 200 for _ in range(4)), "no page")
    page_s = (cpu_s() - before_s) / 4
    print(f"{page_s:.2f} s of processor time for each of {len(shapes) // 500} pages")
    need(page_s * len(shapes) / 500 < 30, "listing it takes minutes")
