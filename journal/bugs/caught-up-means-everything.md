# Caught up means everything

**Found by.** The model tester `operator`, on real processes.

**How it showed.** Replacing a site's servers lost 5 to 7 of 10 releases, or the whole history, after one short cut, and the
stored past with no fault at all. New disks, one at a time, lost 11 of 16 releases while `loft status` exited with 0.

**Cause.** Only a change of servers looked at the files, and none looked at the volumes. A server that could not fetch a file took
it as lost if it heard enough peers, other newcomers included. Its flag was also stale for up to 30 s.

**Fix.** One test, `Server::whole`, feeds the status, a metric and the steward. The driver reports the vector at which it found
its files complete, so the steward can demand a finding from after the change began, and a patch voids it. Something is lost only
when every peer has answered so (`Roster::can_do_without`). Both steps of a change need a whole majority of each new set, which
covers `retire`. A copy from a peer now has no time limit while it moves.

**Test.** `no_server_goes_until_those_that_stay_…` and `old_servers_stay_until_the_new_have_every_volume_…` in the server's
scenarios; `past::catching_up` on real processes.

**Cost.** A change takes as long as the copying. Reports have another field. `loft status` exits with 3 while a server copies.

**Rejected.** Waiting for every silent server without exception. A cluster with one old gap in its history could then never
replace a dead server. So a silent minority that an administrator is removing need not answer.

**Later.** Seed 1224 found a server that came back from a cut, took the rulings that named two releases, and called itself caught up
until its next look, a tick later. It was whole as of ruling 84, which the steward is told, but the status leaves that number out and
showed ruling 100. Now the status has a server check its releases for as long as the register names one that is newer than its last
look. Any change to the register would have been a simpler rule, but would have made every server unwell for a moment at each one.
Having the simulator wait for wholeness once more also passes the seed, and leaves the false status. The test is
`a_server_that_hears_of_a_release_…`.
