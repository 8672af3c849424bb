# An undo that was on no path

**Found by** the seeded test of undo, in about 1 of 35,000 seeds. An undo and a colleague's edit that crossed it moved the colleague's value together, and one or both were not told.

| cause | fix |
|---|---|
| The undoer was blamed only for an edit on the path to the value. An undo that removes a constraint, or deletes a shape, is on none. | No path is looked for. Around an edit that crossed an undo, any work of its writer that ceases to show, and that the edit does not name, is lost (`losses/undos.rs`). |
| That rule would blame the undoer for each follower that a late drag takes along. | An edit names its own writer's followers that it moves, among the newest 256 claims. |
| An edit that is dated just after an undo may or may not have seen it. | The first edit in the second after a colleague's undo gives a receipt for it. |
| A keep that held a typed value fell to a wish that was older than its removal, so its author found no displacer. | A keep's displacer may be older than the keep. A keep that is moved rests, as a write does. |
| A typed value was forgotten when undo made its shape again. | Former values go by the shape's id. |
| A kept value was remembered as typed by whoever last wrote the attribute. | Only what was written is remembered. |
| A write that its own writer replaced was taken for a surprise, if a keep had its value. That gave a false notice in seed 40078038. | It is no suspect. |

**Wrong guesses.** The receipt seemed needless, since edits name what they move. Without it, 1 in 1,000 dense seeds gave a false notice to people who took turns, and two rounds of guessing which followers a colleague watches only brought that to 1 in 30,000.

**Test.** `no_undo_removes_the_others_work_without_both_being_told` has the ten seeds that were expected to fail, and every one that failed since.

**The test was wrong in one case**, in seeds 22087996, 23002092, 28127049, 29103433 and 50031276. A value had ceased to show, and the other person's own drag or constraint then gave that attribute the same number by chance.
The test forbade them to undo that gesture. Obeying it would have blocked an undo for a number that nobody could see. `is_chance` lets it through only if their gesture gave the number, and their write or keep holds it.

**Results.** Each range has 180,000 seeds that had played no part in the work. Each failure was fixed before the next range was run.

| first seed | fail | cause |
|---|---|---|
| 40,000,000, before any change | 2 | both are in the table above |
| 50,000,000 | 1 | the test's fault |
| 60,000,000 | 1 | A false notice about a value that had come back by chance under the undoer's keep. |
| 70,000,000 | 1 | A colleague's lock held their value against the undoer's own write, and undo moved it. |
| 80,000,000 | 2 | Undo left a constraint whose shape had changed its id. A value that an undo wrote back was not watched. |
| 90,000,000 | 1 | A keep was replaced by one that ranks lower. |
| 100,000,000 | 2 | The fix for 60,000,000 was too wide, and now holds only for a value that has come back. |
| 110,000,000 | 0 | |
| 120,000,000 | 0 | |

Two clean ranges do not show that no cause is left: until then, each had about one new one. To run a range, give
`LOFT_FIRST_SEED=110000000 LOFT_SEEDS=180000` to `cargo test -p loft-editor --test editing no_undo_removes`. It takes 16 minutes of one core.

The dense seeds come from a variant that was not kept. Five in six of its typed values are `x`, half of its gestures add or remove constraints, and it has no texts or checks.
Of its last 100,000, two fail. In one, somebody types the very number that the other's step has just given, and the test forbids undoing that step.

**Still open.** The other is a false notice: a number comes back by chance under a keep of the same value, and the undo moves it. `undoing_a_step_that_hit_a_colleagues_old_number_by_chance_gives_no_notice` is expected to fail.
Silence under every keep of the undoer's would end it. That was not done, since a narrower silence had already hidden two true losses.

**Cost.** Up to 5 bytes for each receipt, and as many for each typed follower that its author first moves. Each own edit looks at up to 256 claims. An edit that crossed an own undo takes a solve, and a look at up to 1,024 attributes.
A value that is further than that from the edit is still found only along a path. An edit that is dated over a second after an undo is taken to have seen it.
