# A sync without one side of a fork

**Found by** a reviewing model, from the code and the docs' own exceptions.

**How it showed.** A copy reloaded at a server that had yet to mend a fork, and moved to a sound one. If the first server took over 10 s, `sync` ended without one side.

**Cause.** Three places gave up: the server after two audits, the server after 10 s of waiting for its peers, and the copy after two reloads. All three stood in for
something that only the copy knows: where its layout came from.

**Fix.** A snapshot says up to which ruling it is mended, and merging a patch sets that to 0, since a patch takes a missing side for deleted. Once a fork is on record, the
answer to a `sync` says how far the copy must be mended. One that falls short reloads and asks again, as often as it takes. The wait for peers and the count of reloads are gone. A server still
answers after an audit that began after the request, so new forks do not starve it, but not if a doubtful patch has come since. The understudy now keeps both sides of unsettled forks too.

**Tests.** `a_copy_that_reloaded_at_a_server_which_then_stalled_or_died_unmended_reloads_again`, and two transcripts in `crates/copy`. The simulator checked only syncs that came after the last
fork. It now checks every one.

**Cost.** Two messages changed. In a cluster that has ever had a fork, a copy reloads at its first `sync` after a patch, an audit or a restart of its server. A modified client
that raises doubts without end can then hold up `sync`.

**Not done.** Demanding this after every doubt, fork or none, needs no record and is simpler. But an honest resend across a partition would then make copies reload.
