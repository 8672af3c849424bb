# Settlement at one read a round trip

**How it showed.** Seed 1998500004: a minute after the last fault, the only server of one site had unsettled edits.

**Cause.** Six patches had kept most batches and 500 rulings out of its log. Its trailing copy read them from another site, one window of one cut in each round trip of 80 ms.
With that seed's window of 515 bytes, about 820 reads brought it to ruling 489 of 825. It took over a peer's trailing copy only from its own site, or after a missed answer.
I first suspected files of deposits, and then a reading that went in circles. A print of each read showed steady progress.

| option | |
|---|---|
| A least size for a read | It changes nothing at the usual window, where each cut still costs a round trip or more |
| Take over after some seconds | A thin line that is full of useful reads would carry the layout and the volumes too |
| Take over after 512 reads, if still 64 rulings behind | The seed passed, but not the scenario: a whole partition is one ruling |
| **The same, if still 64 batches or rulings behind** | Chosen. So many full windows are more than the disk's budget, so the reads were small or the copy is cheaper. The seed takes over at 55 s and is at rest at 64 s, of 76 |

Within one cut the lane was never idle, which a take-over needs, so every 512th read is not followed by one ahead.
Neither number was tuned. Only one read is ever on its way.
