# raft-rs for the arbiter's log

The whole server has to replay from a seed, so the consensus library must not own a clock, a thread or a socket.

| option | for | against |
|---|---|---|
| openraft | Kept up. | Runs as tasks on an async runtime, so it cannot sit inside a plain state machine. By the notes gathered before the build, a reverted follower panics its leader. Not built or measured here. |
| **raft-rs 0.7** | No I/O. The Raft of TiKV. Pre-vote, check-quorum and pipelining are there. Its fields are public, which the rejoin rule needs. | Last released in 2023. See below. |
| Our own | Exactly the shape we want. | The job was to use an existing library, and Raft's corners are easy to get wrong. |

What its age costs:

- It pins `protobuf` 2.28 and `rand` 0.8. We never encode or parse protobuf: messages and records are our own serde types,
  converted in `translate.rs`.
- It needs `protoc` to build. It built on Linux with none installed, since `protobuf-build` ships binaries. Its source has none
  for Apple silicon, and accepts only a 3.x from the `PATH`. That was read, not tried, and is not solved.
- It panics on messages that contradict its state, such as a heartbeat that commits past the end of the log, which is just what a
  wiped follower gets. Incarnations keep those away, and three guards in `replica.rs` drop any that remain.
- It draws election timeouts from `thread_rng`. Its range is set to the single value "never", and our own seeded timer
  calls `campaign`.

## Split votes

The target was a new leader within 1.2 s at 80 ms round trips, while riding out stalls of 0.3 s. That leaves a window of
only 200 ms for random timeouts, and a pre-vote does not stop two servers from both passing it. So a server that is
standing gives way to a rival with a better log or a lower number, and one that is about to stand waits 250 ms, once. Both
were measured in the simulated cluster, killing the leader (and one server at each other site, where sites have several):

| servers | random timeouts alone: median, worst, runs over 1.2 s | with giving way |
|---|---|---|
| 3, 3, 3 | 904 ms, 6,932 ms, 229 of 500 | 845 ms, 955 ms, 0 |
| 1, 1, 1 | 938 ms, 5,213 ms, 210 of 500 | 898 ms, 1,030 ms, 0 |
| 14, 13, 13 | 836 ms, 2,801 ms, 17 of 50 | 806 ms, 847 ms, 0 |

The worst cases on the left include our back-off after unfinished elections, which is there for round trips longer than
the timeout. The wait is allowed only once because a server that can send but not hear stands for ever.
