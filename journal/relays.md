# Relays

## The problem

A server sent every edit to every copy itself. With 400 listeners on three servers at 3,000 edits a second, each server sent
13 MB/s. At 4,000 copies and 30,000 edits a second the nine servers would send about 270 MB/s each, from one core.

## What a relay knows

| option | for | against |
|---|---|---|
| a proxy that tunnels each connection | trivial | the server's work still follows the copies |
| a full copy that also serves | can make snapshots and digests | 245 MB and a solver on each relay, and every stall of that solver is its copies' stall |
| the feed, with every hello answered by the server | no table of writers | a wave of joins or a dead relay becomes a wave at the server, and the relay must match its own feed to the server's answers |
| **the feed and a tally** | answers hellos alone; 50 MB | must read each edit's first bytes |

Only the last was built, so the others have no figures of their own. The tally is a vector, the seals, and each writer's last edit.
That is all that the server's sessions asked of the server, apart from taking edits. So the sessions, the feed and the
snapshot cache went behind a trait, and the relay runs them unchanged.

Two things were not obvious:

- **The relay must drop duplicates itself.** A server leaves a resent edit out of whichever batch it shows second, and two
  servers can disagree on which that is. A relay that changes server can be shown the edit twice. That is harmless unless its
  writer was retired in between, when a copy would apply it again.
- **Marks must be renumbered.** Each server counts its digests from 1. After a move, one server's digest could have been
  paired with another's mark, and every copy would have reloaded.

Snapshots come over a second connection, on which the relay is an ordinary copy. That took no code in the server, and a 5 MB
snapshot does not queue in front of the feed.

## Time limits

A copy leaves after 100 ms of silence, or 150 ms without a save. The relay's limits are 60 and 100 ms, and it sends its own
heartbeats, so it has moved before its copies would. With its server paused, the slowest edit took 63 ms and no copy reconnected.
A false move costs the relay one resend.

## What the measurements changed

The machine was shared with eight builds, at a load average of 60 to 230. So no latency under load could be measured there, and
none of these changes has a clean before and after. They were made from counts and profiles.

- **Wake-ups cost more than edits.** Each batch is a message to every server, and each message wakes two threads. So batches
  are spaced by the product of servers and edit rate, and the live lane wakes at most every 2 ms. Even so, nine servers held to
  one core each took 38% of it at 3,000 edits a second, with 10,000 wake-ups a second; applying the edits was 4%. At 30,000 edits a
  second and 3 ms between batches they took 39%, though the starved load player fell behind in that run. The spacing was then
  raised to 5 ms. Running the engine on the sockets' thread would save more, and was not tried.
- **A wrong guess:** that packing and unpacking the feed would matter to a copy. In a profile of 60 copies, the wire and copy
  crates were about 5% and the solver was the largest part, of about 3.5 µs an edit in all.
- **Falling back is a stampede.** In a starved run of 1,000 parts, relays gave up on their servers, and a thousand times a copy
  went to a server and later came back. At full load that would have drowned a server that had only paused. A server now keeps few direct
  copies while its site has a working relay.
- **A lone relay sent copies away for being busier than "another".** It was comparing itself with its own report from before they came.

## The simulator

The first 1,000 seeds with relays all passed, which proved little. So six faults were planted in the relay, one at a time, and run on
150 such seeds.

| fault | seeds that failed |
|---|--:|
| an edit is acknowledged before it is saved | 93 |
| a sync is answered by an earlier request | 19 |
| no resend after a move | 0: its copies time out and resend, so it costs only time |
| a snapshot is shown before the feed has passed it | 0 |
| duplicates are kept | 0 |
| retirements are not noted | 0 |

Each of the last four has a scripted test in `crates/relay` instead.

## The load player at 1,000 parts

Three things would have spoilt a large run. Each part listed every writer, which came to over 100 MB on paper. Samples were every
512th edit of each writer, and a writer makes 450 in a minute, so there would have been few, and all from the end of the run. And each part kept an extra copy
online, a quarter more work for a machine with four.

## Rehearsing 4,000 copies, 8 sites and 2.5 million shapes

All on one shared 32-core machine, at load averages of 40 to 110. So these steps show what works and what it costs, and say little of latency.

| step | what broke |
|---|---|
| 8 sites of 3 servers, 24 copies | Nothing. Verdicts took 262 ms at the median, as with 3 sites |
| 2.5 million shapes | The import, and the digests of slices: see [large edits](large-edits.md) |
| 4,000 copies of 600 shapes, 48 relays, 63 parts | One digest, but 946 copies were moved in 20 s to even out relays. Copies draw relays at random, so 83 each means about 66 to 100, and a margin of 8 is always passed. A relay now puts up with twice another's |
| the same, by reading | A part that waits for the others leaves the feed quiet, which starts whole digests on every copy just before the run. Waiting parts now keep editing their signal |
| 240 copies, three servers and two relays killed | Nothing |
| 30,000 edits a second | The copies' processor time, which is not fixed |

**What a copy costs follows the sends more than we thought.** A relay sent every 0.1 ms for each copy, which is 10,000 packets a second on a one-core machine.
It now sends half as often, and less often still at a high rate. One run each, on one site with one relay:

| | before | after |
|---|--:|--:|
| 80 copies of 20,000 shapes, 3,000 edits a second: the interval | 8 ms | 16 ms |
| their cores, and the relay's | 2.8 and 0.45 | 2.0 and 0.30 |
| 20 full-size copies, 30,000 edits a second: the interval | 2 ms | 16 ms |
| their cores, with some changes to the solver in between | 6.3 | 5.7 |

We expected much more from the last row. In its profile solving was 57% and applying 24%, in functions that look like cache misses. Decoding was 3%, the socket and unpacking 4%,
and the load's tracker 1 to 2% in other profiles. So we left the wire format and the player's accounting alone. At 0.2 to 0.3 of a core each, 4,000 copies at that rate need about 1,000
cores. Huge pages gave a better p99 in two pairs of runs and no clear gain in two others, so they are not on.

**Batches still go from their origin to every far server, unpacked.** On paper, once a site would cut the 1.2 MB/s that a server sends at 8 sites of 5 to a fifth. But it adds a
hop inside the site to every edit, and a lost packet would then hold up the whole site for a round trip. As it is, the other servers there have the batch. They used to be
asked after 20 ms and a report, and are now asked after 5 ms. With 0.1% loss, p99 was 97 ms before and 91 after, in one run each, which is within that machine's noise.

## On separate machines

The figures are in docs/performance.md. Every run ended with one digest and nothing lost.

| step | what broke |
|---|---|
| 30 and 72 machines, relays and copies on one core each | p99 was 125 to 198 ms. A bare UDP echo had a 40 ms tail there, since the network's tunnel shares the one core. Relays got two cores after that |
| 120 machines, 4,000 copies | Nothing: 100 ms. A relay took under a fifth of a core at every size, because it sends less often as it gets more copies. That interval, 16 ms, is most of the difference from 400 copies |
| the same at 10,000 edits a second | 209 ms, with two thirds of the copies' cores busy |
| the same at 30,000 | The copies' cores were full, and edits took 13 s. Starved copies took their relays for silent, 4,559 times, and reconnected, which can only have made it worse |
| 8 sites; 2.5 million shapes | Nothing but the time to open |
| 300 machines, copies on one core each | 4,000 copies gave 368 ms with under half of their cores busy on average. We take that to be the slowest of 243 machines, which is what the last copy measures, but did not isolate it |

The last step also ran four copies to a core at 30,000 edits a second, which is the share that 1,000 machines would have. It gave 389 ms, so we did not go on to 1,000.
More machines would not have changed what one core must do. We had expected relays or servers to give way first, and neither passed 1.2 cores in any run that we sampled.

## What breaks first at 100,000 copies

On paper, from the figures in docs/relays.md, at 30,000 edits a second and 40 copies a relay:

1. **Presence.** Every relay hears every cursor. 4,000 people who all move cost a relay about as much as the feed does, and a
   node refuses to hear of more than 16,384. Relays would have to tell their server what their people can see.
2. **The servers' fan-out.** 2,500 relays are 280 for each server: 170 to 280 MB/s, and 35,000 packets a second. That is the
   problem that relays solved, one level up, and it starts at about 40 relays a server, or 15,000 copies. A second tier of relays
   would fix it, for another hop. A relay would need only to accept a relay's hello and to send its tally.
3. **Packing.** The table holds 4,096 writers. With many more active at once, edits cost their full 56 bytes.
4. **Full copies,** if the edit rate grows with the people. At 750,000 edits a second each copy needs five cores or more, in a solver
   that uses one, and 15 MB/s. No tier helps with that. Copies would have to hold only part of the layout, which is another design.
5. **Imports and opening.** 100,000 copies that open 2.5 million shapes take 5 TB from their relays. Each server would also send a 50 MB snapshot to each of
   its 280 relays, which is 14 GB through the port that carries the feed.
6. **The table of writers.** Every run of every copy adds one for good, and every relay that starts is sent all of them: 100,000 copies that
   start daily add 36 million in a year.
