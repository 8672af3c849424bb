# A site that saves by proxy

When a tenth of [the yard's](a-group-of-yards.md) machines lost power, four layouts lost two of three servers at a site, and their edits took up to 2.6 s. The target is 200 ms.
Copies waited out two silences, went round their site, and then needed four round trips to open a connection to another.

The floor is the time to notice, and a round trip between sites: 50 and 80 ms.

| option | against it |
|---|---|
| shorter waits | the handshake alone takes 320 ms |
| each copy keeps an idle connection to another site | about 180 ms by arithmetic, and then each copy's feed crosses the line. After a false alarm a copy has seen what no server of its site has, and a cut strands it |
| the survivor sends its unsaved batches across | seals rest on those never leaving, and they pile up until the site is rebuilt |
| **the survivor keeps its copies, and entrusts their edits to another site** | it does nothing for a site that loses all three |

Links between servers are open already, and the feed still crosses once. The proxy puts the edits in its own stream, so saving, seals and `sync` mean what they did. An edit that both sites save is a resent one.
Meanwhile the survivor shows what only its own disk has of the other sites' edits, and tells copies so. They report such saves as `elsewhere`.

A third of the copies have both connections on the dead. After two missed heartbeats on both, the second now tries a third node. Relays do the same.

| slowest edit, `loft-sim delays --copies 45 --rate 500 --seconds 4 site-down` | before | first attempt | now |
|---|--:|--:|--:|
| no relays | 1,178 ms | 881 | 150 |
| two relays | 1,475 | 1,423 | 152 |
| four | 1,472 | 1,441 | 152 |

The two changes were not measured apart.

## What failed

- The first attempt worked for one second. The survivor then had no majority to agree on the time with, and sent its copies away. It now asks another site.
- 27 of 1,200 seeds never synced. A server with broken links to two healthy neighbours kept its copies for good, and it answers no `sync` while it has a proxy. If the neighbours answer by any route, it now sends the copies to them.
- A server that had been retired unawares showed a copy what its heir lacked. One that is leaving takes no proxy.
- A short cut sent an import across twice. While a large batch waits, the server waits for the links to time out.

## Sync

No `sync` can end while the dead may be alone in having a saved edit, so it waits until they are [given up](servers-that-are-given-up.md). That took 30 s to suspect them, 20 to start calling, 120 of calls, and 10 to report.
Giving up loses nothing, so a layout in work now needs only two missed calls. Calls begin when a report is late, and reports come every 5 s. In the planner's simulator the site is whole after 24 to 28 s.
The site must still have been in touch for the full time, and most of its machines must be punctual, so neither a slow start nor a failing site passes for two deaths.

**That was withdrawn.** Giving up lost no edit, but it cost answers: two machines that stalled for half a minute left a saved edit out of a release.
Servers are given up after the full time again, and [`sync` waits for them even then](checking-the-fifth-round.md).

**Later.** The survivor no longer shows what only its own disk holds, and [deposits](bugs/saving-unseen.md) have replaced entrusting.
