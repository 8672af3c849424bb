# A constraint stayed turned by chance

**Found by** the [property test of plans](plans-among-colleagues.md), at seeds 5007, 5241, 5323 and 5335. Ben turned a block while Ann froze it offline. Her freeze arrived second, and put the shapes back.
But `B.w = C.w` stayed `B.h = C.h`, since the heights were equal too.

**The cause.** A late freeze is rejected if it would strand a [restated check](a-turn-that-left-its-checks-turned.md). Constraints were left to the test of soundness, which one passes if it holds by chance.

**The fix.** The same rule covers a constraint whose shapes are all frozen. One that leads outside is left alone, since its other shape follows.

**Test.** `a_freeze_that_comes_second_and_would_strand_a_constraint_that_holds_by_chance_is_rejected`.

**Cost.** Such a freeze must be made again. Judging a freeze looks once more at its shapes' constraints. That is not timed.
