# Checking exact settlement, second connections and QUIC from outside

The checker wrote none of what is tested here, but for the one fix below. Real processes were a release build of `45f3fd3`, on loopback,
always with TLS, on a 32-core machine at a load average of 60 to 170.

## What is promised, and what judged it

| promise | judged by |
|---|---|
| 1, 5: a saved edit survives, once and in order, also if it was saved at another site or by a copied folder | `loft chaos`; the laptops' recorder |
| 2: copies agree, and constraints hold | the same, with `loft check` |
| 2: the settled layout is the replay in priority order, however late an edit came | the laptops' recorder; the simulator |
| 3: own edits show at once, and no copy goes back | `loft chaos`; the laptops' recorder |
| 4: one verdict everywhere | `loft chaos` |
| 6: `sync`, and a server that returns, have all that was saved | `loft chaos`; the syncs' recorder |
| Releases, backups, history and tokens | the errands of `loft chaos` |
| An upgrade opens everything whole, and loses no unsaved edit | the upgrade below |

## What was run

No rule was broken in these four runs of `loft chaos --tls`.

| seed | with | edits | reads | verdicts |
|---|---|--:|--:|--:|
| 9101 | the default faults, 80 ms between sites, and a load of 48,000 more edits on 5,000 shapes | 8,951 | 11,234 | 4,439 |
| 9102 | `--all-faults`, two relays a site | 21,153 | 27,164 | 7,557 |
| 9103 | whole sites killed 8 times, with wipes, pauses, partitions and clients' faults | 9,796 | 12,173 | 4,554 |
| 9104 | `--all-faults`, one relay a site, `bulk`, a budget of 1 MiB and `--any-overdue`; 53 patches | 29,142 | 37,393 | 2,560 |

**The laptops' recorder** drove `loft client` on a cluster made by `loft init`, `loft certificates` and `loft serve`. Six clients stayed online.
Three went offline for 2 to 14 s at a time, and were often killed and started again at a random site. All dragged, unlinked and deleted
in rigid chains of six. Edits to one chain were at least 250 ms apart, so the order in which they were made is their priority, and
a model of a dozen lines gives the replay. Meanwhile servers were killed, paused, wiped, put back on old folders and cut off, whole sites
were killed and paused, and so was every server at once. Relays were killed. The count of bytes sent by UDP showed that QUIC was in use.

| program | relays a site | removals and deletions made offline | chains | that differ from the replay |
|---|--:|--:|--:|--:|
| 0.1.0, to see that the recorder can fail | 0 | 184 | 160 | 34 |
| `45f3fd3` | 0 | 535 | 400 | 0 |
| `45f3fd3` | 1 | 489 | 400 | 0 |
| `45f3fd3` | 2 | 519 | 400 | 0 |

Those three runs made 139,614 edits, and over 19,000 were saved at another site. None was lost or doubled. Digests agreed, and the export was the
same after every server had been killed once more.

**The upgrade** began with `07f9269`: nine servers, three relays, 3,000 shapes, removals, a user, a release, a backup, a folder with five
unsaved edits, and a client that went on editing while the nodes were stopped. Afterwards the export, the release and one shape's history were
the same bytes. The release and the backup verified, and the backup restored to the same export. The old program was told `the server speaks
protocol version 3, not 2`, and left its folder as it was. The new one saved all seven edits, and a copy of the folder added none.

**The simulator** ran 30,000 new seeds without forks, of which 14,000 changed their servers. One of the 9,000 at `45f3fd3` failed. The other 21,000
had the fix below and passed, the last 2,000 at `799377f`.

## What was found

**A relay could strand new copies** (seed 731,000,655 at `45f3fd3`). Its second server fed it another site's edits, and lost its disk as the sites
were cut apart. Its first server lacked them but stayed connected, so the relay took itself to be well. A new copy waited 30 s there for a snapshot,
and then opened at a server. Its second connection went to the relay and brought those edits, after which no server would save for it
until the cut healed. Nothing was lost. With one connection, the relay had to reconnect, and took no copies meanwhile.

| option | verdict |
|---|---|
| Leave a first server that stays behind | Not built. It needs a time limit, within which new copies are still harmed |
| Take no new copies while the first connection owes something and no second is live | Chosen. It needs no timer, and ends when the edits come |

The fix changes the seed's whole run, so its passing proves little. The scenario is a test in `crates/relay/tests/relay.rs`, which failed before.
Copies that the relay already had still wait, as the promises say.

**A `sync` that once never ended** in a fault test had not been explained. A late answer on the other connection could set the client's count of
answers back, which `7cbff3f` had mended. To test that reading, 24 clients synced in a loop for 40 s, while a server at each site was paused for 80 to 300 ms
at a time, and clients were paused as it woke. On a build from before that commit all 24 stuck. At `45f3fd3` none of 36,319 syncs stuck or was stale,
with relays and without.

**Edits made offline before an upgrade from 0.1.0 are belated**, since the reach starts there. One such removal left its shapes 3,000 mm from
where the replay puts them, and its author was told. A removal made while the nodes were stopped was exact. The upgrade's steps now say to bring laptops online first.

**The judge no longer holds a returned server to edits that its clients saved at another site.** That is right by promise 6, and `sync` and the
final comparison still owe them. It is not as strict as it could be: it trusts the client's `elsewhere`, and since that names no site, the other site's
returned servers are not held to those edits either.

A wrong guess: an old client seemed to be refused with `malformed message` and no word of versions. That program had been built one commit after
the release, when the version had already been raised.

## What was not covered

- Real processes never ran anything later than `45f3fd3`. The relay's fix, and the later fixes for forks, ran only in unit tests and the simulator.
- Clones of a running client's memory, and modified clients. Only folders were copied.
- Real power loss, so the zeros ahead of a log's end met only SIGKILL, damaged files and the simulator's disks.
- Lost or reordered UDP packets, blocked UDP, separate machines and wrong clocks.
- The editor, a browser's stored edits across the upgrade, checks under real faults, and the full-size layout.
