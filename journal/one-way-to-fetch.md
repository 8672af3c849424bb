# One way to fetch

**The problem.** A cut of 150 s at 3,000 edits a second healed over 10 Mbit/s with 440 MB of extra traffic, for 25 MB of edits. All was seen
after 70 s, saves waited up to 17 s, and settlement had not ended after 167 s. One patch served a site, but each server then fetched the past edits, the
rulings and the history for itself, unpacked and as fast as TCP would go. Reports came late, so the same gaps were asked for again.
Seven parts fetched, each with its own choice of peer and timeouts. Two of them used HTTP, outside the simulator.

**The floor.** Site c needs two thirds of the 450,000 edits, and a and b a third each: 600,000 crossings, or 34 MB unpacked.

## The design

| question | options | chosen, and why |
|---|---|---|
| Who paces? | The receiver pulls ranges; the sender pushes pieces | The sender. A large batch that nobody asked for then takes the same way, and saves a round trip. A puller also cannot tell a slow piece from a lost one |
| How is room known? | A setting; the live traffic's gauge; the pieces' own delay | Their own one-way delay. Live traffic does not fill a good line, so it cannot tell how much is left. Its gauge was added later, for a queue that stands from before the first piece |
| When is a piece sent again? | After a timeout; once a later one has come | The latter, with the label as the probe. Timeouts caused the repeats that we had |
| How does a byte cross once? | A fixed porter at each site; turns | Turns, claimed in reports. No server is special, and a neighbour with a broken link holds up nobody |
| How do neighbours get past edits that nobody stores? | Log them as refills; take over the fetcher's trailing copy; keep the last 16 MB in memory | Memory, with a take-over for whoever falls behind it. Logging was simplest, but a patch exists partly to spare a small disk. Always taking over would make two servers of three skip the point of a release that was begun just after a heal. I built neither |

Resuming needed no code of its own. A request that is made again stays good, the first answer to move is taken, and both ends keep a transfer for 10 s.

## What each part gains

Bytes that reach a site, as a share of the edits that it missed, in the scenario `a_heal_brings_each_site_what_it_missed_once_and_packed`. A third of those edits' bytes are random.

| | |
|---|--:|
| each server for itself (by arithmetic, from the next row) | 327% |
| turns | 109% |
| and deflating | 56% |

I got the second row by accident. Only answers over 32 KiB were packed at first, and that test's windows are smaller. The limit is now 4 KiB. I tried only level 3.

In virtual time, with 80 ms round trips and 200 edits a second at each site, while one large file crosses:

| line, Mbit/s | the file gets | age of edits, median and worst, ms |
|---|--:|--:|
| 1 | 0.6 | 110, 190 |
| 10 | 8.7 | 105, 240 |
| 10, losing 1% | 4.7 | 85, 255 |
| 100 | 84 | 100, 240 |
| 100, losing 0.1% | 40 | 90, 270 |

Edits are 60 ms old with no file. A lost packet holds up the pieces behind it, which looks like a queue, so loss halves the rate.

**History was the surprise.** Its segments take about 48 bytes an edit, compressed, which is nearly what the edits take unpacked. They describe edits that
cross for settlement anyway. So settlement now gives the history what it reads, and segments are fetched only if no cut comes for 10 s, or after a take-over.

## Real processes

At the full size on an idle machine, all is now seen in 1.2 s and settled in 7.4 s, with 14 MB of extra traffic, in the worst of three runs ([method](figures-of-earlier-builds.md#early-builds-of-040-heals)).

With 5,000 shapes behind a TCP proxy on a loaded machine, `sync` ended after 40 s while history still went by HTTP, with 161 MB in all. It ended after 27 s, with 35 MB, once history
came from settlement and live traffic was packed too. I did not time those two apart.

At a load average of 100 on 32 cores, transfers got only 2 or 3 Mbit/s of 10, and a full-size heal settled after 50 s. My guess is that late threads look like a queue. That run also had a doubt about a fork.

The code did not shrink. Pieces, room and turns are new, and the server and the node together grew by about 1,100 lines.

## What went wrong

- I first asked for exactly the items that a peer offered and we lacked. 15 seeds of 400 never caught up: reports leave out sealed streams, so the offer did not name what a ruling depended on.
  The request now carries the compact offer, and the peer expands it.
- At a heal, all three servers of a site asked at once. Each passed over its neighbours, whose last reports said that they had no link. Now that only excuses a server from heeding a claim, and not from waiting its turn.
- Asking only for the oldest debt made a lossy lone path slower. With one server at each site and 2% loss, the age of edits was 235 ms at the median and 575 at the 99th percentile. Asking for all that is offered or overtaken gives 175 and 455.
  Counting a batch that has overtaken another as a debt, ahead of any report, gave 290 and 2,870, so I took it out.
- A search forgot whom it had asked whenever it waited for its turn, and so asked one hung neighbour for ever.

## Not done

- Sites a and b merge their patches at different moments, and what each edits afterwards depends on that. Making them wait for each other would take a report and a claim's life, about 0.3 s, and each copy still stands still for its merge.
- If a heal raises a doubt about a fork, the arbiter's site reads the missed edits twice: for the judge, and then for settlement.
