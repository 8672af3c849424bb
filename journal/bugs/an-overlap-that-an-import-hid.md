# An overlap that an import hid

| | |
|---|---|
| found by | The model tester `edit` |
| how it showed | Two pipes lay over each other at a tank's port. One was dragged, and the layout was exported and imported. It had the same values and no problems, so a release would pass. |
| cause | A shape's guests were found by each constraint's first term. An export names the side that follows now, which after the drag was the tank. |
| fix | Every term that a constraint may adjust counts. That covers runs through a tank, and a script's `T.right = P.x1`, too. |
| test | `pipes_that_lie_over_each_other_are_listed_whichever_side_of_the_joint_follows` |

The seeded test of piping then failed, at a bend whose middle pipe had been dragged to no length: both neighbours were now its guests, and left it in one direction. They are on different ends, and a bend of 1 mm is not listed either, so I passed over such a pipe.
The tester showed that this hid two pipes on one end of it. Now its two ends count as two places (`so_are_two_on_one_end_of_a_pipe_with_no_length`).
