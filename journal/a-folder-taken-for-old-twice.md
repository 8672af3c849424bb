# A folder taken for old twice

**Found by** the simulator, in 1 of 60,000 seeds without forks. It is open. It costs a wait, and never a wrong answer.

**How it shows.** A site that is cut off does not serve, though only one of its three disks has been lost since the last was made up for.

**Cause.** Each server remembers what it last saw each peer hold, and tells a peer that is starting. One that holds less takes its folder for old, which is how a
rollback without a trace is caught. That memory does not say which run it is of. So:

1. A server holds a batch that the rest of its site lacks, and another site sees that.
2. Its disk is replaced while the sites are apart. It catches up from its own site, without the batch, and is whole again.
3. It restarts, and hears from the other site before it has caught up. It marks its folder as old.
4. It stops again. If a neighbour then loses its disk, two of three need another site's word.

The first guess, from the last lines of the run, was that the simulator had moved a folder while another was empty. It had not.

**What would mend it.** The server needs to know that the run which was seen came before its last recovery. A folder that was restored knows nothing of the runs that it
lost, and runs have no order. Ordering them by the clock would let a clock that jumps hide a real rollback, and so would taking no word from other sites. Both trade a rare
wait for a rare wrong answer, so neither was done.

**Test.** `a_folder_that_has_made_up_for_a_loss_is_not_taken_for_old_again` is expected to fail.
