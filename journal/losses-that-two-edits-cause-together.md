# Losses that two edits cause together

| | |
|---|---|
| found by | The seeded test of undo, in 15 of 60,000 seeds |
| how it showed | An undo wiped a colleague's concurrent value, and one of the two, or neither, was told. |
| cause | Two edits each displace what their authors expect, and together displace a third value, by way of an equation of three terms or a constraint that the other had not seen. The winner judged only the writes that arrived, once, and along one path. |
| fix | An edit names its own writer's displaced writes too, so one that displaces an unnamed write on another copy has surprised its author, and that copy looks for an own edit behind it. A late write that shows only by way of a constraint is judged again after each late edit. Own keeps are claims. |
| test | `no_undo_removes_the_others_work_without_both_being_told`, with the 15 seeds |
| cost | For a second after an own edit, a colleague's edit to the same group may take a solve of its own, up to 20,000 changed values between two reviews. |

In three of the seeds the test was wrong: it looked for a value under its shape's id, which a double had taken. It now looks by identity too.
