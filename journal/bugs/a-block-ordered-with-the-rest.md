# A block that was ordered with the rest

**Found by** a tester, with `bills-since-orders-a-block-with-the-rest` and `bills-since-is-refused-for-what-it-does-not-count`.

**How it showed.** After a thaw, `bom --since` of a part released as `freeze != b12` ordered the whole block. A sound difference was refused over a text that neither bill counted.

**Cause.** [The check](a-block-ordered-twice.md) picked shapes in its own way, not as the bill does, and looked only for those that left a released part.

**Fix.** It goes through the very shapes that each side counts, in both directions, with each query that the sides share.

**Test.** `a_difference_is_refused_just_if_an_unchanged_shape_is_counted_on_one_side_only`. Only the tester's script was seen to fail before the fix.

**Cost.** An outline that grows over an unchanged shape now refuses the difference. A shape that itself changed as the outline did is still taken to have come or gone.
