# A laptop that slept

**Found by** a reviewing model, from the caveat in the manual.

**How it showed.** Close the lid offline, wake, and edit. That edit lost to any that a colleague had made during the sleep. So did one from a
client that had been paused, or from a program that had not polled the library meanwhile.

**Cause.** The copy had only a monotonic clock. On Linux that stands still in a sleep, and where it does not, a long step could not be told from a jump.

**Fix.** The driver gives the copy a second clock, the **witness**, and the copy keeps the server's offset to both. A native client's is the time since boot, which counts
sleep and which nobody can set. A page has only the date. That is believed only while no server is heard, so a correction on a machine that is online changes nothing.
A sleep of over 90 days is taken for a wrong clock. Edits are stamped once, as before.

**What I weighed.** Counting the greater of the two steps at each look is less code, but adds up every jitter, and takes a date that is set back and then
put right for a sleep. Using the date natively too would have been one rule, and would have let `date -s` push the cluster's time.

**Tests.** `crates/copy/tests/transcripts/clocks.rs`; `an_edit_after_a_pause_offline_...` in `crates/loft/tests/cluster/client.rs`, which stops a real client; and
`web/tests/saving.test.ts`, which stops a tab's monotonic clock. No machine was really suspended.

That test waits 1 s before the sleep, and 5 s and 2 s within it. It first took those by the test's own timer, from the request to go offline. But the worker believes its date only after it
has heard no server for a second of its own, and on a busy machine it may still be reading messages when that request returns. So the same times are now read from the worker's clocks,
from when the tab says that it is offline. (This reason was worked out afterwards from the change. No failing run is on record.)

**Cost.** A page cannot tell a sleep from a date that is set ahead while it is offline, so that now stamps its edits ahead. A lid is closed every day, and a date is seldom set, so I took the trade.
A tab that was online when it fell asleep stamps early for its first second. `nor_does_one_that_is_set_hours_ahead_offline` is expected to fail.

## Why a fast clock cannot be mended

Take two runs. In one, a laptop's clocks run five times too fast, and it edits after 8 s offline. In the other they are right, and it edits after 40 s. A colleague
edits at 18 s, and should win the first and lose the second. Until it returns, the laptop sees the same in both, and the cluster does too. So a stamp that
is given before the return is wrong in one of them. Each way of giving it later fails:

| who stamps, and when | why not |
|---|---|
| A server, on arrival | The laptop then wins both runs. |
| The copy, on its return, knowing how fast its clock ran | A copy of its folder can return at another moment, at a site that is cut off, and works out another time. Each site must save alone. Times are identities, so one edit makes two shapes: see [never reissuing](../never-reissuing.md). |
| The copy, at once, by a rate that it has measured online | Showing 50 parts in a million through 100 ms of jitter takes over half an hour online, and a step of the servers' time looks the same. It does nothing for the first run. |

`tests/faults/open/a-fast-clock-beats-later-edits.py` is expected to fail. A quartz clock gains about 4 s in a day offline, and both authors are told of the clash.

## Why a page cannot tell a date that was set from a sleep

Take two runs of a tab that is offline. In one the machine sleeps for an hour, and in the other its date is set an hour ahead. In both, `performance.now()` goes on with
no gap, since it stands still in a sleep, and `Date.now()` jumps by an hour. Timers and frames follow the first clock and file dates the second, and no event tells a page of either.
A colleague's edit of a minute after the start should lose in the first run and win in the second. So any stamp that the tab gives is wrong in one, and the table above rules out giving it later.
