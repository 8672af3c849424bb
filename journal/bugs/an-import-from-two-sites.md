# An import from two sites

**Found by** us, as what [an earlier fix](an-import-that-came-twice.md) left open.

**How it showed.** Two sites that were cut off from each other each imported one file. After the heal every shape was there twice, and the bill counted both under "no problems".

**Cause.** Only an import's author looked at its ids. The arbiter accepted both raising locks.

**Fix.** The arbiter rejects the lock of a large import if one of its ids shows, or is in an earlier import that it accepts in the same ruling. The importer names that id. The servers delete the rest.

The test showed a second fault. A rejected import's ties were woken and judged along with all the others, and only then made to fall, so they could have a sound definition rejected. They are now taken out first, whatever the import falls for.

**Test.** `of_two_that_were_made_apart_one_shows_whenever_they_are_judged` and `one_that_was_given_up_keeps_no_other_out`.

**Cost.** A large import at a cut-off site is rejected at the heal if anybody has taken one of its ids meanwhile, and must be run again. That was so already if word came in time.
