# Two checks that misread forks

**Found by** the simulator, and explained by a model. The product was right both times.

**Seed 2500006100.** A modified client gave a box and a pipe one identity, and a colleague's constraint on the box's `x` and `h` landed on the pipe. Layouts drop it.
The reference replay kept it, inactive, and so gave the pipe an `h`. It now has one rule for constraints and checks. The failure showed the difference from the first order
of the tied edits, and hid this one line among thirty. It now shows the nearest order. The test is `the_replay_drops_a_constraint_that_lands_on_a_shape_of_another_kind`.

**Seed 2500006649.** A server that had yet to mend had applied an edit without its shape. The copy then rightly waits for a `sync` before it calls its edits saved. The check allowed that only from the lacking edit on,
but the copy also waits with earlier ones that leave no trace. The check now lets those pass if applying them again changes nothing. My first guess was that the lacking edit came before them.

## The excuses for clones

A clone skipped three checks from the moment it was made: the comparison with a rebuild, that no loaded edit is applied again, and that its own edits stay in sight. It now has all three until it is
fed a twin's edit, or hands an edit back. After that it is compared with a rebuild at each load with nothing unsaved.

| what stays | why |
|---|---|
| From then on, its own edits may be out of sight, or loaded and not yet known to be saved. | Its server may have the twin's edit in their place until it mends. The copy shows what it is fed, and waits for a `sync`. The marks check the outcome. |
| An edit that was handed back is owed no verdict. | The copy has said that it was not saved, and such an edit is never judged. Any verdict that is reported for one must still be the ruling's. |
