# A removal that came late

**Found by** a tester, with `access-hung-machine-keeps-removed-user-editing`. The full disk was a lead from reading, and the last row was found while fixing.

| how it showed | cause | fix |
|---|---|---|
| With one of `main`'s machines hung, a removed user saved edits elsewhere for 14 s | A machine had one long poll, at a random server | It has one at every server |
| A relay let the user in for 40 ms after the command had returned | Nothing waited for it | The server asks every machine and relay to answer once it has heard, and waits up to 3 s for them |
| A machine that could not write let the user in again after a restart, while `main` was down | Its old mirror was still on disk | A failed write deletes a mirror that has older users or layouts |
| A machine that was off during the removal never heard of it while `main` was down, though its neighbour knew | Machines only passed the question on to `main` | While its reports find no arbiter, it asks eight machines for a newer mirror |

**Tests.** `yard/revoking.rs` has one for each row. Before the fix, three got 200 for the removed user, and the last waited in vain.

**Cost.** Ten idle connections for each machine, where it had one. A revocation takes 3 s while any machine hangs. A machine whose disk was full runs no other layout after a restart until it reaches one that has a mirror.

**Rejected,** unbuilt. A shorter poll at one server can draw the hung one again. Machines that always swap mirrors would undo a directory that has gone back after a refill from old disks, so they do it only with no arbiter in reach.

**A wrong guess.** The first version dropped the poll through a random machine. One whose known servers had all been replaced could then find the arbiter with a report, and never ask anybody for news. That was seen by reading.

**Left.** A disk that cannot even delete, or that hangs, keeps its old mirror.

## A client's folder

A browser erased its stored copy at a revocation, and `--dir` did not, so it went on opening offline. A refusal's kind does not tell a revocation from an expiry or a bar for forking, and 0.4.0's nodes must be understood too.
So the client goes by the words, which are now constants of the protocol. It erases only a copy of that user and layout, so a mistyped `--layout` costs nothing. The test is
`a_revocation_erases_the_layout_from_client_folders_and_leaves_their_unsaved_edits`, which used to wait in vain.
