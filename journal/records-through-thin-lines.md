# Clients' records through thin lines, heals and an upgrade

Lines, fetching, elections and levels all changed at once. So a checker that shares no code with Loft recorded what real clients sent and got, and
replayed their edits in a model of its own. It caught each of nine spoilt copies of a good record. The machine's load was mostly about 100, on 32 cores.

| promise | judged by |
|---|---|
| 1. An acknowledged edit is saved | each is in the final layout, once |
| 2. Copies agree, and constraints hold | equal digests; the end, releases and quiet syncs equal the edits in priority order |
| 3. Own edits at once, none before its causes | every read: whole edits, with their causes, never going back |
| 4. The same rejection everywhere | staged clashes: exactly one loser, with one reason |
| 5. A cut-off copy loses and reorders nothing | acknowledgements and the history, in order |
| 6. A server catches up first; `sync`; releases; history | first answers after a start; all that was saved before; the same at three servers |

| faults, besides those of clients | TCP | QUIC |
|---|---|---|
| lines of 0.2 to 100 Mbit/s that lose up to 10% and change every few seconds, amid faults of servers and links | held | held |
| a cut of 60 s heals at 2 or 3 Mbit/s; a server at each site is killed, and one wiped; the arbiter dies | held | held |
| the same with 250,000 shapes, 3,000 edits a second, 40 s and 10 Mbit/s | | held |
| the arbiter is killed and paused | held | held |
| a laptop returns with 50,000 edits | held | held |
| level 5 to 6, with a crash and a cut after four nodes. One build played both | held | held |
| six sites, 20 to 300 ms apart, on thin lines | held | held |

That is 164,000 recorded edits, 112,000 reads and 549 faults, beside a generated load. The other runs had 2,000 shapes.
Not judged: times, forks, clocks, real power cuts and browsers. Freezes, backups and tokens were judged only by one run of `loft chaos` on thin lines, which held.

## What else was found

- **A heal filled every disk that was sized by the budget.** Settlement now feeds the history, faster than a thread of low priority thinned it: 50 MB for a share of 32.
  Whoever adds the past now makes room first, and the most seen since is 31.
- **"No arbiter answered" was no election.** It came from a lone server, which had taken 3 s to become its own arbiter. A change to the register gave up after 5 s.
  With a majority in reach it now waits 15.
- **Elections did not back off either.** A leader that was replaced taught nobody how long it had stalled, and a voter's timer ran while its vote was being synced.
  Simulated terms a minute, with nine servers: mending the first takes stalls of 0.6 s from 11.6 to 2.2, and the second takes a death amid fsyncs of up to 1.5 s from 9.9 to 3.3.
  With fsyncs of up to 3 s everywhere, an election can still take 45 s.
- **Open: a take-over in the middle of a cut holds two sets of volumes,** and passes the budget until it ends. Declining to take over when short of room changed
  nothing in the scenario: it took over all the same. Dropping its own volumes would leave it stuck if the lender were lost.
- **Open: a heal slows with the machine.** After 150 s at 10 Mbit/s, `sync` took over 45 s at a load of 150, and 30 s and 16 s with later builds at about 100.
