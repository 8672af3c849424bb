# Verdicts in one round trip

With 80 ms between sites a verdict took 250 ms. The definition went to the arbiter (40). The arbiter waited until two sites
held all that it could see, which under traffic includes batches that it has only just sent (80). Raft took 80, and the
ruling came back (40). The floor is 80: there and back.

## What each change gains

In virtual time (`cargo test -p loft-server verdicts:: -- --nocapture`, with each change switched off by hand): three sites of three, every hop
and job 0.5 ms. Messages are the whole cluster's, over 300 definitions at 500 a second.

| | now and then, p50 / p99 | 500 a second | messages |
|---|--:|--:|--:|
| wait for two sites, and the leader alone counts | 165 / 165 | 245 / 248 | 23,518 |
| entries wait for their batches at the follower, alone | 165 / 165 | 165 / 165 | 25,828 |
| every server counts, alone | 85 / 165 | 166 / 169 | 30,797 |
| both | 84 / 85 | 84 / 85 | 45,338 |
| **both, and rulings 4.5 ms apart** | 84 / 85 | 87 / 89 | 24,098 |
| both, and rulings 9 ms apart | 84 / 85 | 89 / 94 | 17,346 |

All rows have raft-rs's extra message for each commit switched off, which counting makes needless. So the first row is a little better than the release.
The mean time to save an edit was 1.5 ms in every row.

With real processes, `loft load` on `loft up --wan-ms 80`, 2,000 shapes, nine servers, on a 32-core machine at load averages of 100 to 250:

| `verdict_ms`, p50 / p99 | the release | now |
|---|--:|--:|
| generated traffic, 300 edits a second | 246 / 264 | 93 / 105 |
| and 500 definitions a second | 262 / 302; 258 / 295 | 130 / 274; 104 / 147; 111 / 156 |

In the second row saving alone had a p99 of 45 to 120 ms (the release: 32 to 37), so those runs mostly measure the machine, and need repeating on a quiet one.
A server used 4.4 to 6.0 s of processor time in them, and 4.0 to 6.2 s in the release.

## Options that were not built

| option | why not |
|---|---|
| Take the entry at once, and hold back the acknowledgement | A server could then be elected with an entry whose batches exist only at a site that is gone, and never open its office. Keeping the entry out of the log gives a rule about one disk, which survives any loss of others. |
| Carry the batches in the entry | Every edit would cross and be logged twice, an import too. |
| Tell only the author's site | A ruling has many authors, and at any real rate they are at all sites. |
| Judge against only what is already at two sites | The definition itself is what must wait. |

Waiting is done outside Raft, by splitting and joining the leader's messages, so to Raft it is a slow network. Joining is needed because an
append that follows a waiting one would be refused, and cost a round trip. Whole messages are not queued: a leader that is probing repeats its
message at every heartbeat until some part is acknowledged.

## What had to be minded

- **The order on disk.** Consensus records went to the log ahead of the batches of the same pass. A torn tail could have kept the entry and lost those.
- **One site with a majority of the voters** (3, 1, 1) commits alone. There the old wait stays.
- **A follower may hold a batch of its own site without knowing that it is saved,** and would not give it to other sites if it became the arbiter. An entry now proves it.
- **The arbiter can be sent its own ruling before it has counted it.** After a rebase it would have found itself stuck still, and made a second.
- **Earlier terms.** Counting an entry that a majority holds, whatever its term, fails in the model after 66,248 states, with four terms.
- **Restarts.** A follower that keeps an older incarnation's word loses an entry on five servers, after 13.4 million states. With one candidate it finds nothing.
- A wrong guess: that a server must stay silent about what it holds while it asks for reports. Without that rule three servers show no counterexample. It stays, since it costs nothing.
- The first check of five servers passed vacuously, because word of what is held has no reply and only answered requests were allowed. The property that some follower must count first caught it.

The simulator now checks that two sites have had a ruling's batches on disk when it first shows. Without the wait, 287 of 3,000 seeds fail that.

## A layout for the judge

Verdicts shared a thread with snapshots (0.3 s), checkpoints, whole digests (0.5 s), patches and the API's clones, and that thread rests 2 ms between rounds.
Doing those on a clone would still put the cloning ahead of verdicts, and give every server the peak. So the arbiter alone keeps a clone, for judging. At full size it has
427 MiB where the others have 300, and it used 23 s of processor time in a run where they used 18 and 19.5. A new arbiter waits for one clone before its first ruling.

The judge solves only between cases, since verdicts need no values. At first it did so after 256 edits, and an import is one edit: at full size the slowest verdict of the first 10 s after
one took 793 ms, and of the next 15 s 100 ms. It now goes by bytes, but that was not the whole cause. In the dev profile, at a load average over 200, the judge still had one round
of over 0.5 s and two of over 0.1 s besides the import's, out of 596, and the slowest verdict came in the first 2 s of traffic (983 ms in one run, 398 in another). They are probably the
first solves of large drags. The cure is a judge that never solves. That needs the solver's notes of what was touched to be bounded without a solve, and `judge_after` to stop solving. Neither was tried.
