# A folder taken for old twice

**Found by** the simulator, in 1 of 60,000 seeds without forks. It cost a wait, and never a wrong answer.

**How it showed.** A site that is cut off does not serve, though only one of its three disks has been lost since the last was made up for.

**Cause.** Each server remembers what it last saw each peer hold, and tells a peer that is starting. One that holds less takes its folder for old, which is how a
rollback without a trace is caught. That memory did not say which run it is of. So:

1. A server holds a batch that the rest of its site lacks, and another site sees that.
2. Its disk is replaced while the sites are apart. It catches up from its own site, without the batch, and is whole again.
3. It restarts, and hears from the other site before it has caught up. It marks its folder as old.
4. It stops again. If a neighbour then loses its disk, two of three need another site's word.

The first guess, from the last lines of the run, was that the simulator had moved a folder while another was empty. It had not.

**Fix.** The memory names its run. Runs have no order, and a lost disk forgets them, but its neighbours have met them. Each server keeps the runs that it has met at its site in its
folder, and tells a neighbour that is starting. One that catches up from an old or empty folder notes all its earlier runs as made up for, and disregards what was seen of those. A folder
can name only runs that came before it, so no rollback is hidden.

| rejected | why |
|---|---|
| Order runs by the clock, or by the consensus incarnation | A clock that jumps, or an empty server's first incarnation, would hide a real rollback |
| Take no word from other sites, or only on what was visible | It catches fewer rollbacks |
| Keep the neighbours' runs only in memory | A power cut that kills one disk also restarts the neighbours |

**Tests.** `a_folder_that_has_made_up_for_a_loss_is_not_taken_for_old_again`, and `but_another_site_still_shows_that_it_has_been_rolled_back_since`. The first had been failing for another
reason too: it stopped the server in the step in which that caught up, so the folder still said that it was empty. It now waits a second, and fails only without the fix.

**Cost.** One small file, written beside the log whenever a server of the site starts. Reports have two new fields, within protocol 4. A site remembers 256 runs.
