# A tie that moved a colleague's shape

**Found by** the model tester `tab`.

**How it showed.** Two people each deleted two tied shapes and undid that, one of them offline. The other then untied them and moved one. When the first came back, her tab put her tie on his shape, which
jumped by 180 mm, and he was not told.

**Cause.** A tab removes its own of two shapes that are alike, and hands its ties to the one that stays. It rewrote those ties for every double, including the ones that differ and are kept.

**Fix.** Only doubles that are removed are replaced in a tie. They have the same values as their replacements, so nothing moves.

**Test.** `a_tie_to_a_double_that_differs_is_not_put_on_the_colleagues_shape`.

**Left open,** until [a later entry](a-namesake-taken-for-a-double.md). After a reload, a tab takes any of its user's doubles for one that an undo made, also if two people imported it. One that is alike in every value is then removed. Keepsakes could list what undo
has brought back; that was not tried.
