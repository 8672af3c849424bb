# A thaw that blamed a mending

**Who found it.** A tester of loosenings.

**How it showed.** A thaw crossed the removal of a tie to its freeze, and was rejected with "it was mended at the same time". Nobody had mended it.

**The cause.** A thaw must list every part of its freeze. A loosening is a part, as a mending is, and the rejection does not say which was missing.

**The fix.** The message names both. A reason of its own would change stored rejections, and the advice is the same: thaw it again.

**The test.** `a_thaw_that_loses_to_a_loosening_says_so`.
