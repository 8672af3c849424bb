# A sweep with the new dice

`loft-sim run --every-family`, from place 200,000, at several commits of 0.6.0. It ran 21,700 seeds. Six of the first 12,600 failed `Inbox`, before [writes ended with their person's next](../a-write-ends-with-its-persons-next.md). Four later ones had other causes.

## An honest writer was blamed for a fork

**How it showed.** In 2300200426, at `2c2e6ee5`, every copy reloaded, and a writer was recorded to have sent two edits under number 14. It had made one, which was saved once.

**Cause.** I first suspected a resent edit that a retirement had made look new. A backtrace at the proof led to the trailing copy, and printing its admissions gave the order 13, 15, 14.
A long cut takes batches in by their servers' times, in steps. Those times need not follow one writer's edits across servers whose clocks differ. So 14 came a step after 15, and a new edit with an old number counted as proof.
The layout was right, since such an edit is replayed. But three such proofs in an hour bar a user.

| option | result |
|---|---|
| Make batches' times follow what they depend on | It changes which step an edit falls in, so it needs a level, and does nothing for logs that exist |
| **Remember the numbers that a writer has skipped in this cut** | Chosen. Blame is no part of the state, so it needs no level. A second edit under such a number is still proof |

**Test.** `an_edit_that_comes_a_step_after_its_writers_next_is_no_fork_but_a_second_in_its_place_is`.

## A stale mending moves a frozen value

**How it showed.** In 2300200416 a frozen width differed from its pin, with a breach, at a copy that held no fork.

**Cause.** A mending's ties are exempt from barring if all their terms are pinned, since its author saw that they hold for those values. But the freeze had been thawed, and a newer one pinned another value. The tie overruled that until the mending was rejected. It needs no fork.

It needs no thaw either. If a formula led from the lost shape to a free one, which a colleague then froze, its terms were all pinned too.

| a pending tie is exempt | result |
|---|---|
| while the freeze that it mends is there | The first plan. It misses the case with no thaw |
| if it holds for the pinned values | The mending's own pins are pending, so a lock or another tie can move an input from its pin |
| **only while its author is choosing the ties** | Chosen. The author must see them in force, to find those that clash. After that such a tie computes only what is held anyway, so it loses nothing by waiting. Its verdict never needed the exemption |

While it waits and holds, it is listed as no problem, and a copy of its shapes has it.
That changes the digest of a layout with a pending mending, so something must say which rule holds. At first the mending did, in a third tag where its freeze had an option. But one that was made at level 7 then kept the old rule, however late it came.
Now the layout does: the first edit at level 8 that changes a layout with a freeze says `OneValue`, and from then on no mending is exempt. The tag is gone. [Before that edit](../limits-that-no-fix-removes.md#a-stale-mending-among-edits-of-level-7) the old rule has to hold.

**Tests.** `a_mending_of_a_freeze_that_was_thawed_moves_nothing_in_the_next`, and the four after it.

## A clone's folder loses sight of deposits

In 3999200483, at `2c2e6ee5` and `08bef3ca`, a run opened on a clone's folder, offline, with one of the clone's edits unsaved. It wrote twice to the shape that this edit had made, and all three were saved `unseen` at another site.
A second later its layout lacked those writes. It has been [traced and fixed](deposits-behind-a-twins-edits.md) since, with the two `Order` seeds below.

## A hold that does not end

In 2200200654, at `08bef3ca`, two servers of three woke while the third was dead for good, and some copies had edits from 2,668 s ahead. Those were held for the whole minute, so a `sync` did not end.
That is the price of [holding early edits while the time is in doubt](whoever-may-have-forgotten.md): before, they were handed back.
One of the two clocks was 2,675 s fast, and so bore those edits out. 2200310455 is the same wait: one clock was 317 s slow, and the edits were about 290 s ahead of the other. So is 1200500104, with five servers.

| option | result |
|---|---|
| Hold only an edit that some heard clock bears out | It would end the second run and not the first, which looks just like a slow clock beside a right one |
| Save such an edit in the end | Nothing waits or is handed back. But a client could then push the time for good, as far as one wrong clock shows |
| Hold only while most of some site is unheard | It needs no timer, and a `sync` waits then anyway. But after a power cut, a third machine that is two minutes late would cost a laptop its edits' priority |
| **That, or for ten minutes after a start** | Chosen. Nothing may wait for good for a minority |

So with a server dead and half of the other clocks slow, a right clock's offline edits are handed back after ten minutes. No rule can tell that run from the first seed's, and only holding or saving would spare them.
The simulator shortens the ten minutes as it does the copies' one, thirty times.

**Test.** `it_does_not_wait_for_ever_for_the_clock_of_a_minority`.

## Three more

Another 8,000 seeds, from place 310,000, were run for the notices. Three failed other checks, at about `4e3ed7ed`.

| seed | check |
|---|---|
| 2000310155 | `Order`: a copy opened apart without four of its own saved edits |
| 2300310520 | `Order`: a running copy no longer showed two of its own saved edits |
| 2200310455 | `Liveness`: a copy was not synced a minute after the last fault. It is [the hold](#a-hold-that-does-not-end) |

## Notices that stayed

Of 6,000 seeds from place 900,000, at `cbd3fa48`, one failed. In 2405900080, a run with forks, `Inbox` found that a copy still showed six notices at rest. The seed passes at `79223ee4`, where the run differs. The fault was the simulator's, and forks had no part in it.

The copy's server had been filling a gap for seconds, and was the last to settle. The run was taken to be at rest in the 400 µs between that server's worker reading the first page and the poll that sent it. Run on, the seed has the page arrive 0.4 ms later, and passes.
The wait knew only of pages that had said there were more.

My first guess was a page on the wire. Waiting for those changed nothing, and a list of the pending events showed the poll.

| option | against |
|---|---|
| Have each copy `sync` once more | It would hide a server that sends no page unasked |
| Run on for a while | Any span is a guess, and a stalled connection outlasts it |
| **Wait for every stage of a page** | Chosen: a frame of an inbox on any connection, and an input that a server, relay or copy has yet to act on |

**Test.** `at_every_moment_that_counts_as_the_end_of_a_run_the_copies_have_their_inboxes` goes one event at a time with a slow inbox lane, so it needs no luck.
