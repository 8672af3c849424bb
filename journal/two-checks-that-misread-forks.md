# Two checks that misread forks

**Found by** the simulator, and explained by a model. The product was right both times.

**Seed 2500006100.** A modified client gave a box and a pipe one identity, and a colleague's constraint on the box's `x` and `h` landed on the pipe. Layouts drop it.
The reference replay kept it, inactive, and so gave the pipe an `h`. It now has one rule for constraints and checks. The failure showed the difference from the first order
of the tied edits, and hid this one line among thirty. It now shows the nearest order. The test is `the_replay_drops_a_constraint_that_lands_on_a_shape_of_another_kind`.

**Seed 2500006649.** A server that had yet to mend had applied an edit without its shape. The copy then rightly waits for a `sync` before it calls later edits saved. The check allowed that only if the lacking edit
was among the unsaved ones. If it is among the saved, the check now lets pass those later edits that change nothing when applied again.
