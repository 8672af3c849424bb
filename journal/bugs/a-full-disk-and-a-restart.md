# A full disk and a restart, and a disk that stayed slow

**Found by** the model tester `disk`.

**[Since fixed](../room-for-the-cut.md).** A site with small disks has stepped aside during a cut, with 65 MB free, and its servers are restarted. Each logs its backlog within 5 s, fills its disk, and then fails at every start until space is added. Nothing is lost.
A new run has forgotten that it was full. It measures once a second, and calls itself full only after a further segment. The cure to try is to measure before a run's first request, and by bytes written. A server that starts as full
must still be able to end the wait, and I had no time to show that.

In 5 of 12 runs without a restart, a nearly full server copied a history segment of up to 61 MiB after the heal, could not rewrite it, and stayed "not caught up". That has no test of its own.

**Fixed.** "Its disk is slow" stayed in the status until somebody edited, since only a quick sync cleared it. It now lapses after 30 s without a call, and the next slow sync brings it back (`or_until_it_has_been_idle_for_a_while`).
A probe would not do: a sync with nothing to write is quick on a slow disk too.
