# One cloning that counted as several forks

**Found by** a tester, with `one-cloning-counts-as-two-forks.py`. The minute's wait was admitted in the manual, and a scenario had shortened it.

**How it showed.** Two clones of a busy client were recorded as two forks or more, and three bar a user for an hour. After three reloads, copies differed and a `sync` waited for a minute.

**Cause.** Twins that keep step are each acknowledged by their own server, which leaves the other's edits out of its feed. So neither learnt of the other, even at a reload, and each audit found a higher number to record.
Each record is a reload, and from the third those were a minute apart.

**Fix.** A node tells a copy which of its writers have forked whenever it catches up, and the copy gives such a writer up at its reload. What both had made while they waited is still sent under the old one, so signs within a minute of a
writer's record are the same fork. The pause is 3 s.

| option | why not |
|---|---|
| Record the writer's highest number, and count only what lies beyond | The edits that waited lie beyond |
| Count a writer once | A modified client that kept its writer would never be barred |

**Tests.** `twins_that_go_on_editing_are_one_fork_and_are_told_so` waited in vain for a `sync`. In `each_of_many_forks_is_mended_within_seconds` copies differed after the fourth. `a_copy_that_is_told_of_its_writers_fork_takes_another`
kept it. `a_side_is_read_from_a_server_that_lacked_it_when_first_asked` now runs with the default pause.

**Cost.** A modified client that keeps one writer can have every copy reload each 3 s for two minutes before it is barred. One with the cluster's secret can go on doing so.
