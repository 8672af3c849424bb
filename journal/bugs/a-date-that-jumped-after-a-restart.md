# A date that jumped after a restart

**Found by** the model tester `last`, who was asked to break [the earlier fix](a-date-that-jumped-for-a-moment.md).

| how it showed | cause | fix |
|---|---|---|
| Site a is cut off, a-2 restarts, and both its clocks jump two years. It deleted its history. | With no agreed date it went by the last cut plus its uptime, and the uptime jumped too. | Long steps do not count as uptime. A date that is late only leaves more tokens to other nodes. |
| By reading: so would a site's only server, whose clocks jump while it is cut off. | It cannot tell that from a pause. | The history ages by the date of the last cut, where that is earlier. No clock moves that during a cut. |
| For 0.1 s after a jump of a day, a server said that valid sign-ins had expired. | The gate counted on from the server's date by a monotonic clock of its own. | It counts on for 5 s. Any more is doubt, so the answer is 503 and the caller tries another node. |

The model tester `t-time` then found that a relay with no server took an expired token for its status, since that route ignored the doubt. Every route now heeds it.

**Cost.** While nobody edits, nothing leaves the history for its age.

**Tests.** `nor_does_that_of_one_which_has_restarted_at_a_cut_off_site`, `a_server_that_is_alone_when_its_two_clocks_jump_deletes_nothing_by_them` and
`a_token_that_may_have_expired_is_left_for_another_node_to_judge`. Each fails without its fix. My first form of the first had no cut, and so failed with the fix too.

**Still open.** That lone server tells the jumped *time*. A process that was stopped for two years sees the same two clocks and the same silence, and must tell the later time, or its edits would lose to all that were made meanwhile.
It could refuse to serve until the heal, but a cut-off site is promised to go on. `and_keeps_to_the_time` is expected to fail.
