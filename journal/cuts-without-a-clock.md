# Cuts without a clock

The design had each server report what it held "at its time T plus a grace period", and the arbiter cut at T. That ties
settlement to wall clocks. An edit stamped an hour ahead stays unsettled for an hour, and so does every `sync` behind it.
An idle cluster also needs a rule for when to stop cutting.

A server's mark is instead the time of the newest edit that it was showing one grace period ago, by its monotonic clock.
Priorities are hybrid logical clocks, so a copy that has seen that edit can make nothing earlier. Marks stop when edits
stop, and so do rulings. I chose this by reasoning, and did not build the other.

Two cases needed more.

- Overdue edits alone move no mark. In a quiet cluster the arbiter cuts one microsecond past the last bound.
- A site that is catching up reports fresh but low marks. A cut at one would put half an hour of later edits into the
  trailing copy's buffer. So a site counts as behind while its mark is older than the arbiter's own of ten grace periods
  ago, and giving up on a site is timed from that, not from silence.
