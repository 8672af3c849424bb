# What the simulator found in the server

The server's 31 scripted scenarios passed on their first run. The simulator then found these, at rates from 1 in a few
hundred seeds to 1 in 120,000.

| fault | cause | fix |
|---|---|---|
| A restarted server served without acknowledged edits | It took a peer's offer while the peer was blank, and the peer's standing later, once it had caught up | An offer is kept with the standing that came with it |
| A copy applied an edit twice | It was told that the edit was saved just after `CaughtUp`, where it reapplies unsaved edits, and the writer had been retired | `Saved` goes first |
| The log outgrew its budget | Trimming skipped segments with no batches, to avoid setting itself off with its own record | It takes them two or more at a time |
| The log outgrew its checkpoint interval | A checkpoint taken while most batches were unsaved reset the count | See the next row |
| One unsaved batch pinned the log while other sites filled the disk | Checkpoints covered only what was visible | They carry the unsaved batches too |

For the last I first considered refusing other sites' batches while over budget. That can deadlock a server that needs
them in order to finish starting, and consensus records would grow regardless.

That fix brought a bug of its own, which 4 of the next 5,000 seeds caught. I compared a peer's log floor with its
compact vector, which leaves out sealed streams, so a server far behind asked for trimmed batches for ever. A compact
vector is safe only as the thing to be covered.
