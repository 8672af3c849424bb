# Rejoining without a membership change

A server can come back with an older disk that looks like a normal restart, having forgotten votes and entries. With
nothing done about it, our fuzzer loses or contradicts a committed entry, or elects two leaders, in 52 of 100 seeds.

| option | why not |
|---|---|
| Rejoin under a new identity, by a membership change (the first design) | An older disk cannot be told from a good one, so every start would need the change. A change needs a leader, and after a power loss on all servers there is none. Reasoned, not built. |
| Ask peers for their term and log before voting | Not enough. A vote or acknowledgement given before the loss can complete its majority after the peers have answered. The model finds two leaders in 10 steps on five servers. |
| **That, and a vector of incarnations on every message** | Chosen. Whoever answered the restarted server carries the news to the candidate or leader with its own vote. It costs about 5 bytes a server in each message, and a round trip or two at each start. |

Four things were added to the plan while building it.

- **A round of reports starts again on news of any restart.** The plan had only candidates and leaders react. But "at most a
  minority has lost state" holds at each moment, not over the length of a round, and a server that answered can itself forget
  the asker's incarnation. Without this the model finds, on five servers, two leaders after three lost disks (8.3 million
  states) and a lost entry after two (28 million). On three servers it finds nothing.
- **An incarnation has random low bits, and a server that finds itself outranked goes higher and asks again.** Two starts from
  one backup would otherwise take the same number.
- **A server below its floor reports its own log, as unconfirmed, and does not pass the floor on.** Passing it on would let an
  uncommitted entry, lost with its only holder, block everyone for ever.
- **Once everyone has answered, the round ends whatever they said**. Otherwise one server, or a cluster restored
  from a backup, could never start. At first this had an exception: not if all logs are empty, so that no cluster is made by
  accident. That was wrong. The whole-system simulator found clusters that saved edits but never ruled, because every server
  had restarted on a suspect disk before the log's first record. Our own fuzzer never makes all disks suspect. Whether the
  cluster exists is decided by the server, before it starts the log.

The price is availability. After a power loss on nine servers, rulings need eight back, not five: three older disks and two
silent servers would make a majority that nobody heard from. Edits are saved meanwhile.

## What each check can see

One part of the real code at a time was removed, and the fuzzer run for up to 3,000 seeds:

| removed | fuzzer | model |
|---|---|---|
| the floor | unsafe at seed 0 | lost entry |
| no vote in the highest term heard | unsafe at seed 2,060 | two leaders |
| a leader forgets progress | stuck at seed 22 | lost entry |
| a candidate gives up | **not caught** | two leaders |
| dropping messages of older incarnations | stuck at seed 596 | only tried together with the whole vector |
| withholding messages until fsync | unsafe at seed 158 | assumed |
| repeating the round | stuck at seed 91 | checks safety only |

So the quick 1,000 seeds would miss two of these, and the model, which catches both, is not the real code. Scripted tests in
`crates/consensus/tests/log/recovery.rs` pin those two on the real code.

The first model had no symmetry reduction and let the last leader replicate. Five servers and two terms did not finish in
150 s. With both fixed, and lost replies and kinds of disk made bounds of their own, the smallest such check takes 263,108 states.
