# Two feeds for each copy

## Problem

Saving needs only a majority, but a copy sent to one server and listened to one server. The time to the last of 400 copies was
therefore set by the slowest server, link or packet. On separate machines, one server that was 40 ms slow made the p99 141 ms, against a floor of 45.
Leaving a server took 100 ms of silence and a handshake, and could not be made quicker, because each false alarm cost that handshake.
A server that was steadily late was never left at all.

## How it was measured

The machine was at load averages of 55 to 195. In two runs of real processes on it, the released program's calm median was 43 ms and its median
under stalls 83, mostly because the load had changed. So I wrote `loft-sim delays`, which runs the real state machines in virtual time
([method](../docs/simulation.md)). Its floor is about 44.7 ms. Its TCP is a model: a lost packet comes again three hops after the
next is sent, or after 200 ms. Processors take no time in it, so it counts packets and bytes in their place.

A run with 400 copies was too slow on that machine. Most figures here are for 45 copies at 3,000 edits a second for 3 s, with the interval for each copy
scaled so that sends are as far apart as with 400: `--copies 45 --seconds 3 --feed-interval-per-copy-us 311`, or 889 for the old pace. Each of those copies makes 67
edits a second, which are counted among its packets. The runs with relays, and at light loads, were not scaled.

## Options

**One connection**, as it was.

**Two live feeds, the second trailing (chosen).** Both servers send everything. The second holds its frames for 4 ms and writes several at once.
They are the frames that it has packed for its first connections, so it packs nothing more, and changing places is one flag.

**A warm second connection** (`experiments/warm-second`). It is sent nothing until the copy asks. While edits flow, the copy asks after 5 ms of silence on the
first. It also asks every 100 ms, since a server that is steadily late is never silent.

| p99 / slowest, ms | one connection | two feeds | warm |
|---|--:|--:|--:|
| calm | 50.8 / 52 | 47.8 / 49 | 48.2 / 49 |
| one server at each site sends 40 ms late | 129.4 / 131 | 48.6 / 52 | 49.0 / 54 |
| one at each site syncs 40 ms late | 51.1 / 52 | 48.1 / 49 | 48.4 / 49 |
| some server stands still for 250 ms of each second | 142.2 / 157 | 49.1 / 53 | 49.2 / 53 |
| 1% loss on copies' links | 59.2 / 167 | 51.3 / 67 | 52.4 / 57 |
| the same with 400 copies, for 1 s | | 52.7 / 76 | 53.5 / 56 |
| one at each site hangs | 132.3 / 159 | 49.1 / 52 | 49.2 / 53 |
| one at each site is cut off | 220.5 / 259 | 49.0 / 52 | 49.2 / 53 |

| calm, for each copy | one connection | two feeds | warm |
|---|--:|--:|--:|
| packets a second, at 3,000 edits a second | 361 | 891 | 745 |
| the same with 400 copies, under loss | | 677 | 565 |
| bytes an edit | 15.8 | 32.8 | 21.6 |
| packets a second, at 150 edits a second | | 275 | 426 |
| packets a second, at 10 edits a second | | 90 | 405 |

I expected the warm design to lose on time, and it did not. At full load it is as quick, with 16% fewer packets and a third fewer bytes. I kept two feeds:

- Silence says nothing when edits are few, so the warm copy asks all the time, and at light loads sends up to 4.5 times the packets. If it stops asking, a lone edit waits for the next probe.
- Each of its questions makes the server search and pack the recent feed for one copy, and they all come when another server is in trouble. Two feeds cost the same whatever happens.
- It needs a 5 ms timer in every copy, which a busy tab or a shared core does not keep.

I did not get comparable processor times for the two. With real processes, 60 copies and 1,500 edits a second, the released program against two feeds used 29.0 against
24.0 s in the copies in one pair of runs, and 11.7 against 15.6 s in the other. That is all noise from the machine. The second feed's edits are not applied, and since those
runs they are not even copied out of the packed form. What remains is a wake-up for each packet.

## What each part gains

The pace alone, with one connection and sends 2.1 ms apart in place of 4.4, took the calm p99 from 50.8 to 48.1 ms, for 618 packets a second in place of 361. The second
connection adds nothing in calm, and is all of the gain under trouble.

| interval for each copy, µs | p50 / p99 under stalls, ms | packets a second |
|--:|--:|--:|
| 0 | 45.2 / 47.5 | 3,094 |
| 20 | 46.0 / 48.0 | 1,178 |
| 35 (chosen) | 46.8 / 49.1 | 811 |
| 60 | 48.1 / 50.9 | 584 |
| 100 | 50.1 / 55.4 | 441 |

Below 35, a millisecond costs 330 packets a second for each copy, and above it about 125. The pace is a budget with a burst of four sends, so a server
with few batches holds none back. I did not try sending at every poll and letting slow sockets gather the backlog, since that uses whatever processor time there is.

With two relays at each site and 48 copies, the p99 went from 129.0 to 49.1 ms with the slow network, from 97.6 to 49.0 under stalls, and from 102.1 to 49.0 with the hang.

## The way up

Saving every edit through both servers would double the batches between sites. A timer in the copy would have to outlast a whole save, and would fire whenever the copy itself
was slow. So the copy always sends both, and the second *server* waits: it sees the first one's batch after two hops, and then drops the spare. In calm no edit is saved twice. Under loss
with 400 copies, the batches held 3.3% more edits than were counted, of which 3% is the edits in flight when counting began.

## Two orders

- Each feed is causally closed by itself, so taking each batch from whichever is first keeps the union closed.
- The copy's vector cannot tell what is a repeat, because a seal takes a stream out of it. Each connection keeps its **arrears** instead: what the other has brought and it has not.
  The same vector is what an edit must wait for at that server, shows how late the connection is, and says whether a digest's mark applies.
- Servers leave a resent edit out of whichever batch they show second. A copy that had forgotten a retired writer could be given that edit again by the other feed, so it forgets only when both have passed the ruling.
- A snapshot in mid-connection may be older than what the second has brought. The copy then asks again, naming all that it has.

## What failed

- Evening out copies by closing connections would drop a copy onto a slow second, which is slow exactly when it has the fewest copies. The server now only asks, and the copy keeps the old connection as its second.
- My first model of a cut let messages that were already in flight reach the server that was cut off. The slowest edit then took 1,176 ms. I believe that the arbiter committed a ruling on those
  answers and showed it to its copies, whose edits then waited at their second server for the next arbiter. With the messages dropped at both ends, as by a cable, it took 51 ms. A cut that only stops a server from sending can still do this.
- `loft chaos` found a `sync` that never ended, which the simulator had not. Both connections can answer, and an older answer could be reported after a newer one, which set the client's
  count back. That fits the record but was not reproduced. Answers now only rise.
- With two servers of a site down, the slowest edit takes 1.2 s: the third server takes copies until it has missed its peers for 1 s.
  Through relays, in the smaller run that the tests make, it takes 1.9 s.

## Not built

A laptop whose unsaved edits rest on what only a cut-off site has opens through that site, if it can reach it. If it cannot, it does not open. Holding those edits back and
opening without them would hide the user's own work, and needs a second queue in the journal.

## The pace, on separate machines

Virtual time has no price for a packet, and the machines do. With 400 copies, 1,500-byte packets and one run of 15 s each:

| µs a packet | a spare waits, ms | batches apart, ms | `visible_ms` p50 / p99 | packets a second from a server |
|--:|--:|--:|--:|--:|
| 35 | 3 | 1 | 55.0 / 65.0 | 12,200 |
| **70** | 3 | 1 | 53.0 / 59.4 | 9,700 |
| 70 | 7 | 1 | 53.4 / 60.9 | 10,600 |
| 50 | 7 | 2 | 54.7 / 63.5 | 11,300 |

Sending half as often was quicker, so 70 is the default. We had guessed that spares were being saved needlessly, and waiting longer for them changed nothing.
The same machines gave 68 to 86 ms at that setting a few minutes later, so differences of this size are within their noise, and only the packet counts are firm.

In one run of five minutes, p99 stepped from about 75 to about 110 ms after 200 s, and stayed there. The copies' processor use did not step with it, though it crept from 26 to 31 cores over the run. No echo ran
at that time, so we cannot tell the hosts from Loft. Run the echo throughout before trusting a long run.
