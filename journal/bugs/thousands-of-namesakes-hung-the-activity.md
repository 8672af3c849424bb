# Thousands of namesakes hung the activity

**Found by** a model tester, with `many-held-drafts-hang-the-activity`.

**How it showed.** After 12,000 concurrent creations under one id, neither `loft activity` nor `loft inbox` ended in 25 s.

**Cause.** To name a shape, the registry walked its namesakes from the first slot until it met an earlier one, and here they had arrived latest first. To find the holder of the id, it walked them all.

**Fix.** It walks outwards from the shape's own slot, which takes n log n steps for all of them in any order. It remembers the earliest of the last crowd that it was asked about.

**Test.** `naming_many_namesakes_takes_a_few_steps_for_each_in_any_order`.

**Still open.** The activity now takes 3 s in some runs of that script, and 16 to 20 s in others. It seems to name every namesake at each step.

**Cost.** Only one crowd is remembered, so asking about two by turns walks them as before.
