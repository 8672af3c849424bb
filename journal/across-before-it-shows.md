# Across before it shows

**Problem.** A chaos run killed two sites, and the copies of one could not save at the third: they had seen something that was still waiting for its [bundle](packing-the-lines.md).
The test had been made to excuse that.

## What cannot be done

Say that a copy has seen X, which only a dead site has, and then makes E. It never goes back, and nobody is shown E without X. So another site can show E only if X reaches it.
A site that is cut off must go on saving and showing, and may die before the heal. Then only the copy has X. So no rule for servers alone covers every case.

| option | against it |
|---|---|
| The copy reloads from the other site, and makes its edits again | It goes back, and its own saved edits vanish until the site returns. A tab [offers that](bugs/a-stranded-tab.md), and its user chooses |
| The copy carries X across | This would cover most cases. But an editor could then write in a colleague's name, so the feed needs signatures. It also lacks a batch's dependencies, and a snapshot has no batches at all. Not built |
| The other site stores E unseen until X comes | A second kind of saved edit, which trimming, patches and changes of servers must all keep. Not built |
| Show nothing until another site has it | A round trip on each save, and a cut-off site would stop |
| Send a bundle before each send to a copy | By estimate twice the bundles, and 2 Mbit/s against a target of 1.5 |
| Hold back the feed until the bundle | Other sites' edits are in the same feed, and theirs is the time that counts |
| **Make the site's own batches visible at the bundle's turn** | On a busy line a save takes up to 5 ms longer |

A batch crosses at the same moment as before, so the last copy waits no longer. The acknowledgement waits too: the author's next edit follows that one. A ruling does not wait, since other sites' batches
depend on it. It sends the bundle early.

In virtual time (`loft-sim delays --copies 96 --seconds 3 calm`), p99 to the last copy went from 51.1 to 50.6 ms, and a line from 1.30 to 1.35 Mbit/s. With processes at a load of 40 on 32 cores, six pairs of runs,
and about 1,000 edits a second at one site, the median save took 0.3 to 2.3 ms longer.

Two things went wrong. A batch first waited for the busiest of its links, which at 500 edits a second held it back from the others. And the early bundles made the backlog on a line that falls to 0.3 Mbit/s
last 27 s, not 23 (means of six rates near the peak, by TCP). Sparing a line on trial changed nothing, so the harm is done before the first receipt. Neighbours' items now stop after half as long without one: 23 s again.

**Still open.** A site that dies while it is cut off, while its line is full, or during a large edit's transfer. Waiting for a full line would make saving as slow as that line. A server can also die
in the instant between handing a bundle to its socket's task and the write, but then all three must.

**A second reader's check.** The argument holds for *showing* E: servers elsewhere get the same messages whatever X was. It does not hold for *saving* E, which is what the copy is refused. The table's third option is a rule for
servers alone that saves it, at a cost. So this stays a known issue, and is no proved limit.

## `sync` and servers that were given up

Two servers of three can save an edit by themselves. The third is sent it before it is saved, and other sites now before it is acknowledged. If any one of those has it, a `sync` after the rebuilding has it too.

What is left is an edit that the two saved while they reached nobody. Take two runs: in one the pair is destroyed at some moment, and in the other it is cut off then, and saves an edit. All other servers get the same
messages in both. So a `sync` that ever ends in the first run ends in the second, without that edit. One that waits in both makes giving up pointless. The only other way out is that the pair must not save, and a
site must go on saving when it is cut off and one server is down. So this is a limit. The edit is not lost: it comes back with either server.

**A second reader's check.** The two runs do look alike, so no `sync` can both end by itself and always be right. But the conclusion fails at "pointless". Giving up also brings the site back its saving and its three disks,
and neither needs `sync` to end. It can wait until one of the pair returns or an operator declares them gone, as it does for a site that is cut off. The limit is that wait, and not a wrong answer.
