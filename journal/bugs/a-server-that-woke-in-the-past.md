# A server that woke in the past

**Found by** the model tester `break`, who was asked to break [the vote on the time](a-clock-that-stood-still.md). Both faults came with that fix and [the one before](a-pause-or-a-jump.md); 0.2.0 had neither.

| how it showed | cause | fix |
|---|---|---|
| One server is stopped for 13 s. A draft that is asked of it in the first 100 ms after it wakes is saved, and loses to an edit that was saved 6 s earlier: up to 12 of 29, in 5 runs of 5. | A long step is taken for a jump until a fresh report bears it out. Reports that queued during the pause do not, but they count as hearing from the site, so the server served. | After a step it neither serves nor votes until its site has echoed a later report. If a neighbour is silent it waits a second, in which other sites answer, so one wrong clock beside a dead server does not decide. |
| At a cut-off site of two, one suspended machine set its neighbour back too. With three, of which one was down, it stayed behind itself. | What most of two reckon is the lower. A dead neighbour's vote was counted on by the voter's own clock, so that clock voted twice. | Only neighbours in reach vote. Between two, the later wall clock decides, plus whatever edits have pushed the time by. |

**Why the later wall clock.** Of five ways for one machine's clocks to go wrong (either alone stops or races, or both stop), it is right in all. Keeping one's own reckoning in a tie, my first plan, leaves the wrong server wrong.
Taking the later reckoning fails when only the monotonic clock races. Without the push, a cluster whose time is ahead of the date always took the earlier.

**Tried and taken back.** Treating a step of the wall clock alone as a waking, which would cover a machine's suspension. Then setting one server's date turned its copies away, and `one_wrong_clock_moves_nobody` rightly failed.
`CLOCK_BOOTTIME` would count a suspension, but not a paused virtual machine, which is the likelier.

**Left.**
- A machine whose clocks both stood still has no sign of it until a neighbour's next report, 20 ms later. Only a round trip for every stamp could close that. Its kernel was stopped too, so no request waits for it in a socket. `so_does_one_whose_machine_was_suspended` is expected to fail.
- Both clocks of one of two racing look just like both of the other's standing still: each pair of clocks agrees with itself. One of the two cases must be wrong, and this is the rarer. `and_if_both_clocks_of_one_race` is expected to fail.

**Cost.** A server that stalls for over a second sends its copies elsewhere, as it mostly did already, and takes none for about 40 ms, or for a second if a neighbour is down.

**Tests.** `a_server_that_wakes_serves_only_with_the_present_time` and `so_do_both_of_two_whether_one_is_suspended_or_one_clock_races`, in `crates/server/tests/scenarios/dates.rs`. Both failed before the fix.
