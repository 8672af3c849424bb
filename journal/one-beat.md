# One beat for a crowded machine

**Problem.** On 4-core virtual machines, with TLS and six sites of three, one server of a layout with 530 edits a second took 0.9 of a core: 2,000 wake-ups, 600 fsyncs and 4,500 packets a second.
One with 10,000 edits a second took only twice that. Three servers filled a machine, their threads waited 300 to 450 ms a second for a processor, and p99 went from 74 ms to 250.

## The count

What one server sends in a second at that rate. The total of the first five is the simulator's, and the rest is worked out.

| | packets | why so many |
|---|--:|---|
| word of what is held | 1,000 | two for each fsync, and nearly every edit has an fsync to itself |
| bundles | 500 | five for each of the site's batches, and for each ruling |
| reports and the consensus log | 200 | by the clock |
| its own batches | 60 | |
| handing round, by itself | 250 | what is left of 2,010 |
| TCP's acknowledgements | 1,350 | one for each packet on a link that goes one way |
| QUIC's | 200 | one for each link every 25 ms |

The first two buy latency. An edit needs an fsync and a word at two sites, and at this rate the next edit is 2 ms away, so sharing either means waiting. Only the last two are free to cut.
So we did not halve the cost on an idle machine. By this count we cut a fifth of the packets, and let a crowded one pay for more with time.

## Acknowledgements

Linux acknowledges every small segment as soon as it is read, unless it takes the connection for a dialogue. Turning `TCP_QUICKACK` off makes it do so, until the next pause, so we repeat that at every eighth read.
By itself, over a bare socket, 1,000 messages 2 ms apart drew 510 acknowledgements in place of 1,000. It holds for feeds too, except to browsers.
QUIC may now hold an acknowledgement for a round trip, up to 80 ms. We did not measure that: it needs a real delay. The last packet of a stream, if lost, is sent again up to 55 ms later.

## The beat

A beat now only lengthens the period of [rounds](one-cadence.md), which need no wall clock. This is how it first worked.

Everything after the log happens once for each fsync. So one gate there thins out all the rest, and an edit passes it only twice. Letting the engine sleep between turns would save more wake-ups, but an edit takes seven turns.
Beats lie on the wall clock. Otherwise a site's three servers would each move the majority at a different moment, and bundles and the feed would go three times in a beat. A wrong clock costs only that.

`loft-sim delays calm --sites 6 --copies 54 --seconds 2 --rate R --beat-us B`. With no beat, the simulator's log does not keep fsyncs 1.5 ms apart as a node's does, so that row overstates the packets at 3,000.

| beat, ms | 530 a second: p99, ms | a server's packets to peers | a copy's packets | 3,000: p99 | server | copy |
|--:|--:|--:|--:|--:|--:|--:|
| none | 47.6 | 2,011 | 743 | 50.4 | 4,358 | 1,792 |
| 4 | 53.5 | 1,319 | 423 | 57.3 | 2,183 | 777 |
| 8 | 61.4 | 1,008 | 229 | 61.5 | 1,728 | 325 |
| 16 | 69.3 | 782 | 138 | 69.4 | 1,265 | 232 |

- A beat of 2 ms saved 17% for 1.5 ms, little more than the log's own spacing, so there is none.
- A batch that is on its way at the beat is synced by only some of the site. Holding batches for the last 1.5 ms, and handing round with the next beat's word, took p99 at 16 ms from 74 to 69.
  We had expected a fifth fewer packets from those two, and got none.
- An item that waited for two ticks made a server alert, and so made it and its peers report five times as often, just when they were short of time. It may now wait for four beats.
- The signal is the kernel's count of how long the engine's thread has waited for a processor. The rate of edits cannot tell a crowded machine from a free one.
- The live, trailing, scrub and files lanes have a third of the engine's weight. Openings and settlement need them, so they get no less.

## Not shown, and not built

We ran 18 real servers with TLS at 530 edits a second, by turns, before batches were held for the beat. Other work kept the load average at 110 to 160, so engines waited over 800 ms a second and gathered much by themselves.
p99 was 549, 331, 236 and 316 ms before, and 222, 299, 234 and 303 after. The log fell from 67 to 152 fsyncs a second to 54 to 65, and from 13 to 27 ms/s to 11 to 14.
The engine's time and the share of acknowledgements did not fall. Under twice that load, both programs took 1.6 s. Every run ended right, and none shows a firm gain in p99.

So the thresholds and the lanes' weight are reasoned, not tuned. `loft_beat_seconds` shows what a node has chosen.

The paces of batches and of the feed stay. They price the work of lines and of copies, which a server's own strain does not show. [Later runs](what-stands-above-the-wire.md) kept the beat, and deleted the batches' stretch by the rate of edits.

One connection for both ways between neighbours would carry the remaining acknowledgements for nothing, which is a fifth of what is left. The end that dials would have to check the other's name as a node.
