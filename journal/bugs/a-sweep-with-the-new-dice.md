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

## A stale mending moves a frozen value: open

**How it showed.** In 2300200416 a frozen width differed from its pin, with a breach, at a copy that held no fork.

**Cause.** A mending's ties are exempt from barring if all their terms are pinned, since its author saw that they hold for those values. But the freeze had been thawed, and a newer one pinned another value. The tie overruled that until the mending was rejected. It needs no fork.

**The fix that I did not make.** A tie should be exempt only while the freeze that it mends is there. That changes what a layout with the pending mending shows, and so its digest. It needs a mark in the edit, so that programs of level 7 agree.
The check was not widened, so this seed still fails.

**Test.** `a_mending_of_a_freeze_that_was_thawed_moves_nothing_in_the_next`, which is expected to fail.

## A clone's folder loses sight of deposits

In 3999200483, at `2c2e6ee5` and `08bef3ca`, a run opened on a clone's folder, offline, with one of the clone's edits unsaved. It wrote twice to the shape that this edit had made, and all three were saved `unseen` at another site.
A second later its layout lacked those writes. It has been [traced and fixed](deposits-behind-a-twins-edits.md) since, with the two `Order` seeds below.

## A hold that does not end: open

In 2200200654, at `08bef3ca`, two servers of three woke while the third was dead for good, and some copies had edits from 2,668 s ahead. Those were held for the whole minute, so a `sync` did not end.
That is the price of [holding early edits while the time is in doubt](whoever-may-have-forgotten.md): before, they were handed back. I read from the transcript that the two clocks disagreed, and did not print them.
The check was not widened. The next thing to try is to hold only an edit that some heard clock bears out. Where one does, the case looks just like a slow clock beside a right one.

## Not traced

Another 8,000 seeds, from place 310,000, were run for the notices. Three failed other checks, at about `4e3ed7ed`. None has a scenario.

| seed | check |
|---|---|
| 2000310155 | `Order`: a copy opened apart without four of its own saved edits |
| 2300310520 | `Order`: a running copy no longer showed two of its own saved edits |
| 2200310455 | `Liveness`: a copy was not synced a minute after the last fault |
