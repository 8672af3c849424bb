# A thaw or a freeze moved a shape, and the activity did not list that

**Found by** the simulator's new check `Activity`, in seeds 400500013, 2300500021, 3405500023 and 300000628.

**Cause.** A plain thaw was passed without measuring, since a thaw moves nothing. In those runs some of the values that it wrote did not show afterwards. A freeze was measured only where its row said that it had put something back, and one had moved more than that.

**Fix.** A thaw is passed only if all of its values show. A freeze's reach has every pin that is tied or kept.

**Test.** The check `Activity`, on the seeds with freezes. Neither has a scenario of its own.

**Cost.** Listing a freeze compares all that its ties reach.
