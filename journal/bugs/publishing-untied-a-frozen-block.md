# Publishing untied a frozen block

**Found by** a tester, with `judge-publish-strips-a-frozen-blocks-ties`.

**How it showed.** A gap was changed on a branch, and the block was then frozen. Publishing removed the old tie, and left out the new.

**Cause.** Take-backs leave a tie whose shapes are all frozen. Laying a step did not.

**Fix.** It uses the same rule. A view refuses such a removal, which would otherwise be accepted and do nothing.

**Test.** `a_block_that_is_frozen_meanwhile_keeps_its_ties`.

**Cost.** Frozen shapes can be untied only in the live layout.
