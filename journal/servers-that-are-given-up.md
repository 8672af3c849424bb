# Servers that are given up

When a tenth of the machines die, 2.8% of sites lose two of their three servers. A change of servers needs a majority of the old set, so those sites stayed down, and `sync` waited everywhere.

Two things cannot be known. A saved edit may be on the two dead disks alone. And two machines that nobody reaches may be alive together, saving for copies beside them.

| option | against it |
|---|---|
| start twins under the same names, on empty folders | if the first two live, each seat is held twice. What only they saved is lost |
| abandon the site, and add it again | `sync` and cuts go on without the survivor meanwhile, though it has saved edits. The dead are retired, and their folders deleted, if they return |
| leases: a server stops when it has heard from nobody for a minute | a cut-off site must go on saving for any time |
| **give them up, and keep them as peers** | `sync` did not wait for edits that only they have. [It now does](checking-the-fifth-round.md) |

## The step

Giving up leads straight to the overlap, with the survivors as the old set. That is allowed only if at most half are left, so their majority is all of them, and the usual last step
makes the new set hold all that any of them held. With no survivor it is the overlap of a new site. Another site's majority must know of it before the end, so that no `sync` at a stale server
can be answered by the old pair. The site takes no copies until then, and the change cannot be cancelled. A newcomer that dies is given up in its turn.

A missing server is in no set and has no vote, but is a peer. When it returns, what only it has is a gap like any other, and its edits are overdue like a laptop's. No message was added.
The arbiter retires it once a majority of its site has kept all that it had.

Closing a working site ends the same way. Another site must hold its edits first, and its servers then stay missing until their last edits are settled.

## Dead, or cut off

The layout's own servers can no longer be the witnesses. Three neighbouring machines must all have missed the suspect for the whole time, while most of the site's machines reported. The server that takes the request also
refuses if it reaches one of them by any route. A rack that is cut off from its own site and from all others still passes for dead, which costs its edits time and loses none.

## What the simulator said

Seeds from 1,700,000,000 kill or isolate most of a site during the storm, and bring it back after the end. Isolated servers keep their copies, and go on saving. Of the first 1,000 seeds, 722 had saved edits that
only the vanished servers were known to have, and none lost one. Three kinds of failure were mine to learn from:

- With sites of three and one, the three are a majority but cannot rule alone. Such a request is now refused.
- In 6 seeds the others had some of the site's edits only as a patch. The rebuilding then waits for the servers or a rebase, as settlement always has.
- A missing server that starts while still cut off serves its old state, as any cut-off site does. The check of catching up now leaves it out.

## A resting layout could not be mended

With processes, a resting layout at two sites never got an arbiter: four of six were up, but the woken survivor waited for its site before it voted. At three sites that would hit about 1% of resting layouts.
Letting a bookmarked server go on alone failed 2 seeds of 300, where it later served without saved edits. It now votes alone, and serves only once a majority of its site has confirmed.

## Figures

Four sites of eight machines, 80 ms apart, as processes of a `dev` build at a load of 80 to 95 on 32 cores. Twelve copies made 600 edits a second, and `replace-after` was 12 s. One run each, with one more machine killed at another site:

| killed at one site | slowest edit to the last copy | slowest verdict | servers replaced | all layouts whole after |
|--:|--:|--:|--:|--:|
| 1 | 85 ms | 0.9 s | 4 | 21 s |
| 2 | 573 ms | 0.9 s | 29 | 39 s |
| 3 | 573 ms | 0.9 s | 8 | 25 s |

So 200 ms is missed at a site that loses its majority. Its copies try it for 250 ms, and then need several round trips to open a connection to another. A standing third connection would
send every copy the feed across the wide link. Five servers at a site make the case three times rarer.

## Founders

A new layout opened once most of each site's founders had made their folders. Killing two of one site's during a restore left it `creating` until they came back, and `loft machine drain` waited with it.
Deleting it worked, but uses its name up. Placing it afresh is unsafe, since the other founders' folders hold the first roster.
So a founder that is gone no longer holds it up, if the rest could give that one up. It opens, and is rebuilt like any other.
A bare majority was not enough: four fresh servers of six took edits but chose no arbiter, since each must hear a majority beside itself before it votes. Such a layout goes on waiting.
