# Three answers that stay wrong

The project had admitted each outside its known issues. They are now listed there, each with a test that is expected to fail. No option below was built.

## A server after a rollback that leaves no trace

It serves without an edit that only it and a dead neighbour had. [No server can tell](a-sync-after-an-unseen-rollback.md) that from a plain restart.
So the only fix is for every restarted server to serve nothing while a neighbour is down. Its other neighbour would then have no majority, and a cut-off site would stop saving for one dead server and one restart, against promise 5.
**Test:** `a_server_that_was_rolled_back_unseen_serves_what_it_had_saved`.

## A stored copy of two tabs on two sides of a cut

A store has one snapshot, and an edit stays out if it rests on more than that one's feed. Showing it anyway would break promise 3. Keeping the old snapshot instead loses the other tab's.
A fix needs a snapshot for each side, merged on opening, and a rule for when one may go.
**Test:** `an_edit_stays_though_the_other_tabs_server_lacks_what_it_rests_on`.

## Saved edits that are called unconfirmed

A journal has a shape's making, and the servers have that and its deletion. Only the list of the 4,096 newest removals tells this from a clone's doing.
Storing a deletion before sending it does not help, since any later unstored edit hides its print. A fix is to store every edit first, which [puts a flush on each drag's path](../from-hand-to-screen.md), or for servers to keep every edit's print.
This has been [narrowed](a-removal-that-was-crowded-out.md).
**Test:** `an_edit_is_found_saved_however_many_runs_work_has_been_removed_since`.
