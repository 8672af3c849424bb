# Three paths between sites

**Problem.** A batch went from its origin to each far server on one TCP connection. Later batches depend on it, so one lost packet, or one slow
server, held up every copy at a site. With 1% loss between sites, `visible_ms` had a p99 of 213 ms on our machines, and 566 on another set.

## Who sends to whom

| option | messages across, for a batch and a pair of sites | |
|---|--:|---|
| the origin, to each far server | 3 | What we had. A slow origin is the worst case: its neighbours show the batch, build on it, and their batches wait for it at the far site. |
| every server, to each far server | 9 | Not built. By our estimate it is 19 Mbit/s between two sites, which fills the narrowest link that we must work on. |
| the origin's two neighbours, to each far server | 6 | Not built. Both lose a batch once in 10,000 times, which at 18,000 deliveries a second is a stall of a round trip about twice a second. |
| **every server, to one far server, which hands it round** | 3 | Chosen. Three paths with no server in common, for the same bytes across. In calm weather no hop is added, since each far server has a sender of its own. |

A neighbour also learns that a batch is saved one hop before its origin does, because the origin has to hear back. Handing round costs messages inside a site.
We considered doing it only when a neighbour's `Held` shows a lack, which would cost 4 ms whenever it mattered. Servers used no more processor than before
(0.53 to 0.62 of a core, against 0.50 to 0.70), so we left it eager.

## TCP or QUIC

Both were built, and TCP is still what a cluster without TLS or UDP uses. Nine servers and 400 full copies on separate machines, TLS, 1,500-byte packets, 3,000 edits a second,
20 or 30 s a run, one run each, before copies had a second connection. The first two rows are from one set of machines and the rest from another.

| `visible_ms` | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| one TCP path, 1% loss | 104 | 213 | 282 |
| three QUIC paths, 1% loss | 62 | 86 | 150 |
| three TCP paths, 1% loss | 123 | 543 | 622 |
| three QUIC paths, 1% loss | 55 | 64 | 73 |
| three QUIC paths, no loss, three runs | 58 to 60 | 71 to 75 | 81 to 113 |
| three QUIC paths, 20 Mbit/s between sites | 56 | 65 | 71 |
| three QUIC paths, 3 Mbit/s between two sites, which is less than the edits need | 237 | 1,038 | 1,343 |

Three TCP paths gain nothing, and were worse than one. Each now carries all three streams, and Reno at 1% loss and 80 ms cannot carry that much, so all
three are behind at once. The runs with loss beat those without because the machines were quieter then: a bare UDP echo beside them had a p99 of 3 to 8 ms, against 4 to 16.
The choked run ended with one digest and nothing unsaved.

We had planned to repeat the latest batches in each datagram. With three paths a batch is lost on all of them once in a million times, so we did not.

## The window

QUIC's usual controllers halve the window at each loss, as Reno does, so we did not try them. `link/src/window.rs` ignores loss under a tenth of a round's bytes, and
above that falls to 70% of what got through. It does not look at delay, because a receiver that stands still for 250 ms would look like a full path. So on a full path with a deep
queue it fills the queue before it backs off, which is probably the second of delay in the choked run.

## What did not help

A profile put 35% of a server's time in waking threads, so we tried fewer threads for sockets. With four, two and one, p50 was 58.9, 59.6 and 58.1 ms, and a server used 0.54, 0.53 and
0.54 of a core. We kept four. The machines' own tunnels take another half of a core, by the packet.

## A mistake that the simulator found

At first only servers that had caught up were sent to. A new site, all of whose servers are joining, was then sent nothing, and asked for one ruling each round trip.
Far servers now count as soon as they are in reach.
