# One checkpoint after another

**Found by** a model that reran the script for KB35, in which three laptops bring 700 MB of offline edits.

**How it showed.** The edits were not saved within the script's 120 s.

**Cause.** The whole layout was compressed after each 64 MiB of log, so the work grew with the square of its size. Edits are refused while
64 MiB of them wait for the live layout's thread, which does that work. 0.2.0 has the same rule. Side by side on an overloaded machine, it
took 482 s and this release 642 s. That was one run each, and we did not find what makes the difference.

**Fix.** The interval grows with the checkpoints, so their cost keeps in step with the log. Side by side, in the dev profile at a load of over 400, the
server wrote 3 checkpoints in place of 9, took 94 s of user time in place of 159, and had saved all after 221 s in place of 325.

**Test.** `a_growing_layout_is_checkpointed_less_and_less_often`.

**Cost.** Once the two checkpoints take over 64 MiB, a restart may replay that much more log. The disk budget still forces a checkpoint.
