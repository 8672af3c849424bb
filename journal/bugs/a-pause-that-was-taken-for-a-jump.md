# A pause that was taken for a jump

**Found by** the model tester `ring`, who was asked to break [the fix for waking](a-server-that-woke-in-the-past.md). In each case an edit was saved, and lost to one from 6 s before. 0.2.0 had only the jump.

| how it showed | cause | fix |
|---|---|---|
| At a cut-off site with two servers up, one with a slow date, a plain pause of each left both 15 s behind until the heal. A site's only server with a slow date woke in the past. | A step counted as far as most of the site's *dates* bore it out, so one slow date said "jump". | A step counts as far as the clocks that answer have *run on* since before it, whatever they show. That is settled once, into the silent peers' offsets. The clamp between two medians is gone. |
| Both clocks of a site's only server jumped an hour, and the cluster's time followed for good. | With no neighbours, its site had always answered. | A step of over 5 s also waits for two peers, or for a second of silence. A shorter one cannot move the cluster's time. |
| A server that its neighbour's vote had set right told its own wrong time for a second after that neighbour stalled. | A waking neighbour had no vote, but counted towards the majority that lets a server serve. | It serves only while most of its site have a vote. |

A peer's run is read from the upper bound of its offset. The lower one has the report's delay in it, so each stall in a long cut would have lost a little time.

**Cost.** A site's only server turns its copies away for a round trip after a stall of over 5 s, or for a second if it is cut off.

**Tests.** The three after `a_server_that_wakes_serves_only_with_the_present_time`, and a new case in that. Each failed before the fix.

## Two suspensions in turn

A server that was suspended during a cut was outvoted, but its reckoning stayed behind. So after another of the three was suspended, the wrong ones were the majority, and set the third back too.

The tester's cure was to shift the silent offsets by what the vote corrects. But those also make the date, which no one site may push. So a server that is outvoted by a second or more keeps a separate floor under its median,
as far as its site's dates bear that out, and drops it when it hears most clocks. `a_cut_off_site_keeps_the_time_though_two_of_three_are_suspended_in_turn` failed before.

**Still open.** Two that are suspended together look just like a third whose monotonic clock raced. In 0.2.0 the third stayed right, but then one suspension was enough to do harm, so the vote stays. `and_though_they_are_suspended_together` is expected to fail.

My first version left a pushed time where it was, which the test of two servers caught.
The second went on mending after the heal, so three servers held each other a year ahead.
