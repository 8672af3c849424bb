# Three scripts that could no longer run

Fixes had changed what three testers' scripts waited for, so they ended without a result. A model that had written none of those fixes changed a copy
of each as little as it could, and ran it on 0.2.0 and on the fixed program. All three show their bug on 0.2.0, and pass now.

| the bug | the change to its script | the project's test |
|---|---|---|
| A history forgot a rejection after a second backup | A backup may exit with 3 | `a_segment_of_nothing_but_rulings_is_kept_as_long_as_any` in `crates/history` |
| A restored history lacked the backup's own verdict | The same, and it names the cut-off site. Otherwise the command now asks the other side, which lacks the definitions | `the_last_site_left_can_be_backed_up_…` in `crates/loft/tests/cluster/past` |
| Losing the arbiter just after a heal forced a rebase | It kills the arbiter as soon as that has settled the heal. It used to wait for a peer to take over the trailing copy, which none needs to now | `the_past_outlives_the_first_server_to_settle_a_partition` in `crates/server` |

Each test demands what its script does. The last is stricter: it wipes the arbiter's disk, at ten moments.
