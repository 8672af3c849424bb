# A time that came right on the way

**Found by** the simulator, in seed 1700000892. The checker was wrong, and the copy's layout right.

**How it showed.** `Convergence`: a copy differed from a rebuild of its edits, just as it handed back 27 from the future.

**Tracing it.** The seed had moved. It fails again at `a3874e9f` with `de672e8e` on top, so I built that, and printed the servers' times at the load.

**Cause.** A site's time was 9 s behind, and its relay held the copy's edit for the whole wait. 12 ms before the reload another server there began to serve, and every server's time came right. The relay had yet to hear so, and told the old time.
The checker takes an edit for withdrawn only if some server's time is short of it, and looked at the moment of the load. So it expected the edits to be there still.

**Fix.** It also looks whenever the copy is told of the hold, and counts on from there to the end of the wait. With that the seed passes on that build: the copy equals a rebuild without those edits.

**What I had wrong.** I first looked only at the last of those messages. The servers were right by then too.

**Test.** `an_edit_is_handed_back_by_a_time_that_the_servers_have_just_left_behind` scripts the race in the simulator.
