# Many layouts on one cluster

A cluster held one layout, so a sister ship needed nine more servers and its own users. The aim is 1,000 machines, 20 layouts in work and 500 at rest,
with nothing shared on the path of an edit. Figures here are from `dev` builds on a 32-core EPYC that other work kept at a load of 20 to 30.

## Where the directory lives

| option | for | against |
|---|---|---|
| a group of its own, with an empty layout | shares no fate with a layout | doubles the processes of every small cluster. Users must be moved out of `main`'s register, and a 0.3.0 cluster must found a second group before anybody can sign in |
| **the first layout's register** | no migration: the users are there already. A cluster of one layout gets no entry, timer or file | a flood or crash of `main` holds up creating, moving and revoking. `main` cannot be deleted |
| gossip between machines | no leader | a second kind of replication, with no compare-and-set for names |

The second contains the first: a large yard leaves `main` empty. Every change also writes one shared key, so it takes effect only on the directory that it
was decided on. I began with a guard on each machine that a change touched, and that missed two layouts taking one name by a rename.

## What a machine costs

Liveness is not in the register. A machine reports to the arbiter every 10 s, and the planner keeps that in memory. It follows the register by one long poll.

My first long poll returned at every change, so 1,000 joins meant 500,000 parses and fsyncs. It now returns at once only for users, deletions and layouts
that the machine has a seat in. The rest waits up to 10 s. That is safe since a door asks the arbiter before it says that a layout or a role does not exist.

| machines, as processes | ready after | each, idle | each, private memory | mirror | `layout create` | `machine drain` |
|---|---|---|---|---|---|---|
| 60 | 1.2 s | 0.022% of a core | 4.0 MB | 7 KB | 0.8 s | 2.1 s |
| 1,002 | 6.8 s | 0.032% | 5.1 MB | 109 KB | 0.8 to 1.1 s | 1.6 s |

These are single runs of `loft up --sites 6 --servers 1 --machines N`. A machine's messages do not grow with the cluster. Its mirror does, by 110 bytes a machine
and 1 KB a layout, because any door can lead to any layout and must know every page's origin. The directory's six machines together went from 15% to 32% of a core.

## A process for each server, or one for the machine

| | a process each | one process |
|---|---|---|
| a panic, or running out of memory | ends one server, which is started again | ends every layout there |
| memory and load by layout | the kernel counts them | must be estimated |
| an idle, empty server | 8 MB, and its own links | less: links and threads could be shared |
| code | `loft serve` as it is | no statics, and every link multiplexed |

The target has 4.7 servers a machine, and two machines seldom share two layouts, so shared links would save almost nothing. I chose processes, and did not build the other.
It would win for 500 layouts on nine machines, where each machine needs 4 GB and 12,000 links. The better cure there is to run no process for a layout at rest. The keeper can do that,
once a server can stop cleanly and wake without counting as restarted.

## One port

With TLS, the layout's name is inside the encryption, and a browser uses one connection for several layouts. So the door must end TLS and pass on each request. I guessed that passing on
WebSocket messages would cost tens of microseconds, and not matter. It did: links between servers carry most messages, and each got two more wake-ups.

12 copies made 3,000 edits a second for 10 s on nine servers, three times each, by turns with plain servers:

| | processor time, s | `visible_ms` p50 | p99 |
|---|---|---|---|
| plain servers, six runs | 52 to 59 | 1.3 to 3.0 | 2.6 to 10.8 |
| every message through the door | 81 to 96 | 2.8 to 3.8 | 8.0 to 13.4 |
| **connections handed over** | 55, of which the doors 0.1 | 1.3 to 2.2 | 2.7 to 10.9 |

Loft's own programs now send 17 bytes before TLS, and the port passes the descriptor to that child, which also gives each layout its own limit on connections.
The bytes are derived from the secret, since a plain name would tell a stranger which layouts exist. A name among the TLS protocols would have needed a parser of half-read hellos, and a second way for plain TCP.
Browsers still go through the door. Children have no UDP, which would need the port to route by connection id.

## Nothing for those with no role

A server upgrades a WebSocket before it knows who calls, and serves the page to anybody. So passing calls on blindly would show which names exist. The door serves the page under any name, reads the hello
itself, and judges the role from its mirror. It ignores expiry, since only servers know the cluster's date.

A draft was sealed with the cluster's secret alone, so one layout's could have been saved in another. The seal now covers the layout.

## Founding

A new folder says "I have promised nothing", which is false after a lost disk. So a layout first has folders made, and only then runs. A machine makes one only after the arbiter has confirmed that the layout
has yet to open. A founder that was down copies from its peers, like any empty folder.

## Dead, or cut off

Moves are no longer recorded, and two dead servers are replaced too: see [servers that are given up](servers-that-are-given-up.md) and [moves without a record](moves-without-a-record.md).

Silence at the planner proves nothing. "Silent, and its neighbours cannot reach it" is not enough either: after a site's power returns, the last machine to boot fits that. So a majority of the layout's servers at
that site must each have missed it in unbroken reports for the whole time. One machine that is cut off from its own site is replaced, since nothing tells that from death, and a change of servers is safe either way.

A move is recorded before it is asked for, and never dropped before it has begun, because a late request could still begin it. If its target has died, it is begun and cancelled.
The layout's own roster stays the truth: children report theirs, so an abandoned site reaches the directory too.

`cargo test -p loft-directory` runs the planner and real rosters among simulated machines. With a tenth of 1,000 dead, every layout is whole within ten minutes, unless two of the dead shared a site of one layout. By chance that is so for
2.8% of sites. A change needs a majority of the old set, and starting a server's twin elsewhere is safe only if the first is really gone. That needs the other sites to fence the old servers, in the servers' own protocol.

## Names

A name is never used again, and old ones go on working. An offline copy delivers by name, and would otherwise put its edits into a stranger's ship, or lose its way after a rename.

## A planner that forgot too soon

Under a disk that stalled for seconds, the arbiter stood down every few seconds, and a test waited 90 s in vain for a dead machine's servers to be replaced. Each new planner had started the wait afresh.
A planner now goes on taking reports through an election, and ends only if another server wins, or after 20 s.

## Restoring many layouts

A cluster's backup is a folder of ordinary backups, so one layout can be taken out of it, and one that fails spoils no other. No constraint crosses layouts, so they need no common moment.
Only the users are shared. `main` is backed up last, and so knows every user whom another layout's edits name by number.

| getting the file to a layout's founders | why not |
|---|---|
| `loft restore` on each machine, as for `main` | nobody knows the machines before the planner has chosen, and 500 layouts have 9,000 folders |
| upload it to the directory, and founders fetch it there | it crosses to each site three times, and is lost if that server restarts |
| **place the layout, and then upload to one founder at each site** | Chosen. The layout cannot open without it, so roles are written first, and a repeated command finds its place by the layout's origin |

## Metrics

I meant each machine to merge its children's pages. That needs a parser of the text format, and says nothing of a dead machine's servers. Prometheus's own discovery does both:
the directory lists the nodes of layouts that are awake, so 500 at rest add no series. One old alert remembered a site for six hours, and would have paged for every layout that came to rest.
