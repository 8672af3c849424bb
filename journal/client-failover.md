# How a copy leaves a server

A copy now has [two connections](two-feeds.md), and these limits matter only when both fail.

## Problem

No edit may take over 250 ms while a server is killed or paused. A killed server resets its connections, so that case
needs no timer. A paused one, or one that lost power, just goes quiet, and a copy cannot tell that from being slow
itself. `loft load` makes the second case common: hundreds of copies share a few threads.

## Options

**A standby connection to a second server.** Not built. It would save one TCP and WebSocket handshake inside a site,
which is small beside the time spent deciding that the first server is gone, and it doubles every server's
connections. It may be worth another look once connections use TLS.

**The silence limit.** Servers send a heartbeat after 30 ms of quiet. 3 sites of 3 servers, `--wan-ms 80`, 90 copies of
5,000 shapes, 1,000 edits a second for 10 s, with one server of each site stopped by SIGSTOP part-way. One run a cell, on
32 cores that other work held at a load average of 50 to 60, so the latencies are noisy: the calm runs' slowest edits
ranged from 85 to 363 ms with no disconnect at all.

| limit | disconnects in calm | disconnects with the pause | slowest edit with the pause |
|---|---|---|---|
| 60 ms | 0 | 29 | 204 ms (the busiest run: its median was 79 ms, against about 50) |
| 100 ms (chosen) | 0 | 28 | 157 ms |
| 200 ms | 0 | 23 | 251 ms |

About 30 copies use the stopped servers. 200 ms misses the target. I expected 60 ms to raise false alarms on so busy a
machine, and it did not; the runs are too noisy to show that it is faster, though. I kept 100 ms because it meets the target
and leaves two more heartbeats of margin.

**One timer or two.** A deadline passes only when a second timer, set 30 ms after the first has actually fired, also
finds nothing. With the load process itself stopped five times for 300 ms, 90 copies made 3 false disconnects with one
timer and none with two. That is 3 in 450 chances: the driver reads its socket before it
looks at its timer, which already covers most of them. The second timer stays, since a browser promises no such order.

## Not measured

Patience doubles after a timeout at every server, so that a slow disk or link cannot cause an endless round of
reconnects. Only scripted tests cover that. Copies do not move back to a server that returns: each probe of a server that is still paused would
blind a copy for 100 ms, and one blind copy makes every edit of that moment late.

## A round that kept starting again

With two of a site's servers hung and two relays, the slowest edit took 2,041 ms of virtual time, past the 2 s that the manual states. It had been 1,840 before edits gained two bytes, so chance had hidden something.
A trace showed one copy go round its own site three times. A relay that welcomes its second connection is adopted, and that starts a new round, in which the other site is always last.

Now another site is next once the copy has been failing for 600 ms, wherever the round stands. A first guess of 1 s changed nothing: patience had doubled by then.

| slowest edit, `loft-sim delays --rate 500 --seconds 4 site-down`, 42 to 51 copies | before | after |
|---|--:|--:|
| no relays | 1,176 to 1,336 ms | the same |
| two relays | 1,591 to 2,041 | 1,455 to 1,625 |
| three | 1,757 to 1,786 | 1,525 to 1,670 |
