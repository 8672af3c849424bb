# Saving unseen

**Found by** a tester (`hang-copy-stranded-when-its-site-dies`). It was a known issue, and failed the chaos tests of lasting faults now and then.

**How it showed.** A site stalled for a second, and the other two died. Their copies could not save at the first, though it saved for new ones.

**Cause.** One gate guarded both showing and saving. [No server can show](../across-before-it-shows.md) such a copy's edit, but any can store it.

**Fix.** [Deposits](../../docs/replication.md#deposits).

| where a deposit is kept | against it |
|---|---|
| in a file of its own, sent round the site | Starting, patches, hand-overs, changes of servers and `sync` would each need a second rule, and reports a list of deposits |
| in a batch that depends on what is lacking | It could not be accepted, and would block its stream |
| **in a batch with no edits, and then in the ledger** | It is written twice, and is in memory meanwhile |

Only the last was built. All that keeps a batch keeps a deposit. A backup makes a `sync`, or says that it lacks a site's edits.

A `sync` cannot simply wait for every deposit: a client could name a batch that never was. So one is also due once every site has answered. Its edits are checked then. A server takes none while every site answers and none has what the copy saw, so a tab is still told after a restore.

The copy uses a third connection, so that its search for a node goes on unchanged. It does not come to need its deposits, or it could not go home while its site is cut off.

## What went wrong

- A copy at first sent only its new edits to a second server. In 18 of 1,500 seeds those were released before the earlier ones, and dropped. No check failed, since the copy sent them again. A drop now fails the seed.
- A clone loaded a snapshot with its twin's edit under the number of a deposited one, and lost sight of that (1 of 800 seeds with forks). It now keeps its layout until the mending. Refusing only where the edit was plainly lacking missed a creation, which looks deleted. Refusing for as long as anything looked so never ended (seed 2000003775). So it waits for a node that has the deposit, and then for 15 s at most.
- A copy gave up a deposited edit when its own site found that to be from the future (seed 3400000099). It now keeps it.
- Seed 3000003082 moved onto an older fault. A server called some history lost, since newcomers had said that they lacked it just before they copied it from a server that then retired. Such answers now end with their roster.
- The simulator now has every running copy save while its site is alone. That found an honest writer who is given no snapshot while an audit waits. It deposits too.

## The line

`bundle_item` left items out after 750 ms without a receipt. It now goes on while under 4 KiB is unanswered and the last receipt showed no queue. Three rules that did not look at the queue each made the test of a line of 0.3 Mbit/s fail. This only narrows the window: after a second the link counts as down.

**Tests.** `scenarios/deposits.rs`, `copies_save_at_another_site_if_their_own_dies_while_it_is_cut_off`, `a_client_and_a_draft_that_saw_what_only_a_dead_site_has_are_saved_unseen`, and the simulator.

**Cost.** Protocol level 7. The first save comes about a second after the site dies. At first an edit that followed a lost one [was dropped, and backups lacked deposits](a-deposit-that-was-dropped.md).

**Left.** A clone whose writer has gone on elsewhere cannot tell which of its edits a server has, and deposits none. Nor are edits deposited that a new run has set aside.
