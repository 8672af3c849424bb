# An undone bound gave a false notice

**Found by** a seeded test. One person undid a bound after a colleague had moved its shape. The shape stayed, and the colleague was told that `wanted_y` was lost.

**Cause.** The undo took that attribute away, and an undo names only what was there when its step began.

**Fix.** Whoever takes it away names its write.

**Test.** Seed 5395 of `one_that_is_knowingly_replaced_is_not`.
