# A time that was read late

**Found by** the model tester `core`, with every clock right.

| how it showed | cause |
|---|---|
| A client is paused for 20 s, and wakes with no server in reach. Its next edits are stamped 16 s early, and lose to older ones. | Its second connection took the first's place, and the first reading on another connection replaced all others. That heartbeat had waited in the socket. |
| A site's servers stall as its link goes down. For the whole cut they tell a time that is behind by the stall. | A peer's clock was its report's time less the moment of *reading* it. The six far servers' last reports had waited, and outvoted the site's own three. |

Looking for the same mistake found two more. A pause counted as a period, so two pauses pushed the good readings out. And a relay had no second clock, so after a pause it told copies
a time that was behind by all but 4 s of it.

**Fix.** One rule: a reading may be late, so it lowers an estimate only if it shows that estimate to be wrong. A report was made after the one that it echoes, and a message to a copy after its
connection was dialled. A copy's readings grow old only in watched time. For relays, see [what the first fix broke](a-pause-or-a-jump.md).

Since pauses no longer push readings out, jumps of the monotonic clock could have added up between them. So a reading gives back only as much credit for jumps as it bears out.

**Not done.** Letting a copy's estimate sink only slowly would also cover a link whose queue is over 20 s long. But a clock that runs fast would then run away while online, and push the cluster's time.

**Cost.** A server misses a peer's clock being set back by less than a round trip and a report's interval. After a change of server, a copy may stay up to a second and a handshake ahead for 20 s.

**Tests.** `nor_does_the_first_message_of_a_new_connection`, `nor_do_messages_that_waited_through_one_pause_after_another` and
`reports_that_arrive_late_before_a_cut_set_no_site_back` fail without the fix.
