# A release at the end of a line

**Found by** reading the fix for [a ring of four sites](a-ring-of-four-sites.md).

**How it showed.** With four sites joined only as a–b–c–d, a release at either end failed after 90 s.

**Cause.** A request for a server's findings went through one other site at most.

**Fix.** Each server that does not reach the one in question passes the request on. The request lists the servers that have been in reach on its way, and those are not asked again. So it ends, and with a dead server
in a well-joined cluster it goes no further than before. This replaces the special case for a leader's neighbours. After the first step only one server of each site is asked, at random, or the requests would multiply.

**Test.** `a_release_is_made_at_the_end_of_a_line_of_four_sites`. **Cost:** the route between servers has changed, within protocol 4.

**Left open.** A change to the register is still handed on by one other site, so a release fails three steps from the arbiter. Among sites of one size that takes five.
A message that went further would need such a list too. `the_register_is_changed_from_the_far_end_of_a_line_of_five_sites` is expected to fail.
