# Identities that clones cannot share

**Problem.** [Keeping both clones](keeping-both-clones.md) left edits of one microsecond sharing their identities. That is common, because a
copy whose clock is behind the layout counts on from the layout's time, and so does its twin. In 400 fork seeds, the simulator skipped its exact replay in 32 for
such a tie, and in 142 for a rebase, where it did not look for lost edits either. An edit took effect twice in 12 (3 without a tie, 9 with).

## Options

Only the last was built.

| option | why not |
|---|---|
| Add a hash of the edit to its time | To make ties rare it must add up to a millisecond to each edit, and a busy copy then drags the cluster's time ahead. |
| Count on by the time that has passed, not by one | The cluster would follow its fastest clock for good, and clocks can still tie. |
| Have the trailing copy rename the later side | A colleague's edit does not say which side it meant. |
| An edit numbers its parts from a hash of all that its copy was asked | Chosen. It costs up to five bytes in an edit that makes something, and none in a step of a drag. |

The part of a priority had 27 bits, and nearly always used three. Two edits of one time now overlap about once in four million for each op that they have.

A writer's last edit also has its print now, so a number and a time that fit by chance prove nothing. The print shares a varint with the time, and old checkpoints read unchanged.

## What each change gained

The same 1,000 seeds, with the exact replay on for ties. Each change moves the seeds' paths, so the counts are not of the same cases.

| after | a saved edit lost | an edit took effect twice |
|---|--:|--:|
| the start of parts | 1 | 9, among those with no rebase |
| the print, and rebased seeds checked too | 1 | 14 |
| a server saves both edits that one relay sends under a number | 0 | 13 |
| always sync before making again, and never go back past the last edit that shows | 0 | 6 |
| leave out a journal's first edits if they would change nothing | 0 | 2 |
| final, with second connections | 0 | 3 |

## What I had wrong

- **I took the ties for the cause of the loss that remained.** It was a splice: two clones behind one relay had edit 1 of one saved, and edit 2 of the other. A later edit
  then vouched for an earlier one that no server had. There were three ways to it. The server dropped the second by its number, the relay dropped an unsent edit
  whose number it saw, and a session forgot an edit once it had passed it on. The check that found the third is the causal one that was off for clones.
  With splices gone, the copy no longer looks for edits that name displaced ones.
- **An edit that never left need not wait for a sync,** the code said. Its twin may have sent it.
- **An edit that would change nothing can be called saved,** I thought. On a server that has yet to mend, it changes nothing because its shape is missing. One seed in 1,000 lost an edit to that.
- **The check excused any edit that some copy had handed back.** That hid a loss in about one seed of 1,000: a copied folder sent an edit without the shape that it named, and the running clone found it saved. It is now made again.
- **A replay brought back a constraint that was rejected after it was settled.** The annals now note such rejections.

## What is left

A fork that is settled very late is now looked up in the annals, so only the disk budget bounds that. A rebase still loses a side: it takes a live layout, and no log has the other.
Carrying displaced edits in the ledger would cover those that a server has seen, but not those that came in a patch, so I did not build it. The weaker
oracle now stands in only where a writer that really forked was rebased: 135 of 1,000 seeds, where it was 338.

Two clones that make one edit again give it one writer only if they begin at the same edit. A writer for each new shape would settle that, but a hello names few writers.

Seed 2,300,000,843 fails, alone of the last 1,900 that I ran. A folder's run hands back some edits and sends a later one that names them. A second run, on
a journal that no longer has the first ones, calls it saved. Such an edit should not be sent at all, but the edits after it would then need a new writer.
