# A repeated take-back did more

**Who found it.** A tester, with `solver-take-back-moves-again-each-time` and `solver-repeated-take-back-returns-a-stale-shape`.

**How it showed.** Two shapes went to and fro with each repeat. A repeat also brought back, with old values, a shape that a colleague had since deleted.

**The cause.** Where aims conflicted, the one written last won, and a repeat aimed only at the other. Shapes and ties were made again whenever they were missing.

**The fix.** A value that is back already is still an aim, and has the last word. Writes stand only if they meet more aims than they spoil, and the first run goes on until none do. The way back through the record now notes who ended each shape and tie. What the change's family returned and somebody else took away again is left out, and likewise the other way round.

**The test.** `aims_that_conflict_do_not_take_turns` and `a_repeat_leaves_a_colleagues_later_deletion_and_removal` in `crates/activity/tests/take_back/colleagues.rs`.

| option, not built | why not |
|---|---|
| a value that any take-back has moved is done | With a sum and a freeze, the first run moves one term too far, and the run after the thaw could not put it right |
| never spoil an aim that is met | One conflict would stop a whole restore |
