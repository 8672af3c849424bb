# One thread for an edit

**Problem.** With nine servers and 96 copies on one idle 32-core virtual machine, a server used 1,500 ms of processor time a second, and the p99 was 54 ms against a floor of 42.
A profile put 35% of the socket threads' time in waking other threads. Those threads also waited 460 ms a second for a processor, though the machine was 39% idle.
A server woke 20,000 times a second, for 3,000 edits.

## What we tried

Single runs of 15 s at the full size, unless it says otherwise. The two tables are from different hosts, and the second was noisy, so it gives the p99 of the last 5 s.

| the old design | p50 / p99, ms | sockets, engine and log, ms/s |
|---|--:|--:|
| as it was | 46.0 / 54.8 | 866, 354, 175 |
| data folders in memory | 44.0 / 51.6 | 871, 370, 100 |
| one socket thread, and no handing round | 46.9 / 56.3 | 478, 304, 173 |
| that, with batches 3 ms apart | 47.6 / 56.5 | 451, 292, 171 |
| that, with the feed sent half as often instead | 47.2 / 55.9 | 410, 293, 173 |
| the last, with 16 threads for the copies in place of 32 | 46.1 / 52.5 | 432, 305, 189 |

Spacing batches gains nothing: a server makes only 300 a second, and its work is on everybody else's. The last row showed that part of the tail was the load player's own.

| engine and sockets on one thread, reports by exception | p50 / p99 | engine, log |
|---|--:|--:|
| copies in one pool | 46.8 / 55.6 | 665, 156 |
| copies on 32 fixed threads | 47.2 / 53.8 | 812, 165 |
| that, with a scheduler slice of 0.3 ms for engine and log | 46.4 / 54.5 | 835, 194 |
| that, with the copies at low priority | 47.0 / 57.3 | 831, 206 |
| the slice, 16 threads, fsyncs 1.5 ms apart | 45.7 / 51.5 | 696, 113 |
| the slice, 32 threads, fsyncs 2.5 ms apart, half the feed's sends | 48.3 / 52.5 | 584, 71 |
| the slice, a thread for each copy, fsyncs 1.5 ms apart | 46.5 / 51.5 | 764, 115 |

- **One thread** saves about 40% of the processor time, and gained no latency by itself. We had expected it to.
- **Spacing fsyncs** makes saving *quicker*: its p99 fell from 10.3 ms to 7 or 8. Everything after the log happens once for each fsync, and the disk had been saturated.
- **A thread for each copy** costs the servers about 100 ms/s and the copies two cores, since on one machine a sender pays for waking each receiver. We kept it because one copy's stall no longer holds up others:
  its whole run had a p99 of 52.5, against 60.2 with 16 threads. It changes the measuring tool, not the product, and is most of the fall in `local_ms`.
- **The short slice** halved the log's wait for a processor, did not show in the p99, and needs unsafe code. We left it out, and the low priority too.

A snapshot's frames or a thousand sockets would hold one thread up. So a connection moves to the pool while it carries large frames, and only 128 share the engine's thread.
Tokio's timers are a millisecond late, so the engine has a timerfd.

## Reports

Reports every 20 ms, a tick every 10 and presence's polling made an idle server wake 1,200 times a second, for 6% of a core. With three tempos it wakes 210 times, for 2.4%, on a busy machine.

- We kept a tick, of two lengths, and did not give each of some twenty timers a deadline. A forgotten deadline is a hang, and a forgotten cause for alertness costs 100 ms.
- Steady reports within a site were first 100 ms apart. A server whose machine was suspended then told copies a wrong time for that long, so they are 40 ms apart.
- Handing round first always waited for the next message, which delayed a lone edit behind a lost packet. It now waits only under load.

## Result

By turns against `cdc25aa4`, three runs of 20 s each, with `bench/main_job.py`. Every run ended right. The other rows are single runs of the new code.

| | p99, ms | saved p99 | a server, ms/s |
|---|--:|--:|--:|
| before | 53.5, 54.3, 54.7 | 8.5 to 9.2 | 1,502 to 1,518 |
| after, with the solver's changes too | 51.5, 51.2, 51.6 | 5.9 to 6.1 | 891 to 900 |
| 10,000 edits a second (77.8 before, on another host) | 58.4 | 9.8 | 1,020 |
| with pastes and deletions of 5,000 shapes | 63.5 | 11.8 | 938 |
| 140 more copies open at once, which takes 21 s | 131 | 49 | 614 |
| 150 s | 55.1 | 8.1 | 968 |

## What is left

- **Packets.** By our count a server sends about 15,000 a second, most of them the feed, and the profile is flat but for waking their receivers. 250 ms/s would allow a third of that, and so waits of about 5 ms at two places.
- **Checkpoints probably still show.** In 150 s the windows of 10 s did not drift (51 at both ends), but two were at 68 and 97. A scrub ran in that time. Nine servers do that together, on up to eight threads each.
- **Openings fill the machine.** The engines waited 516 ms a second for a processor. A lower priority for passes over a whole layout is the next thing to try, for both.
- **Between two sites** we counted 4.7 Mbit/s before fsyncs were spaced. We estimate that a batch of one edit is two thirds header and dependencies, and it crosses three times. Only packing can bring that to 1.5.
- **Rest** under 0.1% of a core allows about ten messages a second. Links, leases and the clock's watch all assume a word every second, so they must stretch together.
