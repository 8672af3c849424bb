# A word that outlived its disk

**Found by** the model tester `record`.

**How it showed.** At a site of five, two servers were cut off with an unsaved edit. One was wiped, and caught up from the other three. When the second came back, it counted itself, one
more disk and the wiped one's old word, and said `saved`. Two lost disks then lost the edit.

**Cause.** What a peer had said it holds counted until the counting server itself heard of that peer's next run. At a site of three a blank server needs both neighbours, so they always hear. At a larger one it does not.

**Fix.** Each server says how often it has heard of a start at its site. A peer's word counts only if it has answered since each of its neighbours last raised that number, or started.
A blank server catches up from enough neighbours to meet every majority. So any majority has one of those, which got the edit only after hearing of the start, and the old run can answer nothing after that.

**What went wrong on the way.** After a power cut a server began to serve before its neighbours' word counted, and so showed a state without the last saved edit. `loft chaos` caught that once in ten runs.
A server now serves only once a majority of its site has counted.

**Rejected.** Letting a peer's word expire: that makes a timer decide what is saved. Naming the runs that each server knows: runs are random, so nobody can tell which of two is the newer.

**Test.** `what_a_peer_held_before_it_was_wiped_does_not_count_at_a_server_that_has_not_heard_of_that`, also with a neighbour that restarts and forgets what it heard.

**Cost.** A byte in each report. After a server starts, saving at its site can pause for one exchange of reports, which are 20 ms apart.
