# Elections on slow disks

**Found by** writing a test for a known wait: with fsyncs of seconds, an election could take most of a minute. The test showed that it could also never end.

**Cause.** A candidate's wait begins once its own vote is on disk, and the others' votes then take one more fsync. It waited 0.55 to 0.75 s for them, and at most four times that after failures.

**Fix.** With no leader, a server first waits twice as long as its own last write took, if that was over 0.36 s, and up to 6 s. Quick disks change nothing. A larger cap on the backoff was the other choice, but each step up to it costs a failed election.

Nine servers whose leader dies, 20 seeds, in simulated seconds:

| each fsync | until a new leader, before: median, worst | until its first commit, after |
|---|--:|--:|
| 1 to 1.2 s | 7.2, 7.4 | 3.9, 4.0 |
| 2 to 2.2 s | 17, 34 | 6.9, 14 |
| 2.7 to 2.9 s | over 120 | 9.0, 18 |
| 0 to 3 s | 18, 34 | 8.6, 22 |
| 1 to 3 s | 34, 53 | 7.8, 13 |

**What is left.** A leader whose disk completes nothing for 3 s makes way, though the others' may be no better. I expected that to stop all commits, but the next leader commits them. It is a known wait, with a test.
