# Trying an undo out

| | |
|---|---|
| found by | The model testers `together` and `drawing`, and the seeded test of undo |
| how it showed | Undo moved a value that a colleague had tied to the undone one, and nobody was told. It took back a value that a colleague had typed too, or had typed while a key was held. Alone, it left a width changed, or turned 1000 into 999.999. |
| cause | Undo predicted its effect case by case, and looked only at what a value follows, never at what follows it. It wrote back values, when it is the set of sources that decides rounding. |
| fix | A step notes the sources that gave way to it. Undo is one edit, which is rehearsed: it must bring those sources back, and must move no other source and nothing that a colleague has since chosen or tied. Whatever is behind a miss is left out, and the rest is rehearsed again. Anchors and their rounds of extra edits are gone. |
| test | `sparing.rs`, and `alone_any_gestures_undo_and_redo_exactly`, which compares export lines after every undo, redo and Esc |
| cost | An undo solves two to four times. A step that only turns the flow round is now a step. Undo is blocked more often: a colleague's new constraint anywhere on a block keeps a drag of that block from being undone. |

Passing the step's own sight to the undo, so that both are told, was not needed, and would have reported a loss whenever a colleague had undone their own change.
The model tester `desk` then found that undo wrote to a colleague's new shape that had the old one's id and value. Such a shape is now theirs, even if their own undo made it.
The first test for "a colleague typed the same" also matched the user's own second write, and blocked a lone user's undo.
