# Losses that two edits cause together

| | |
|---|---|
| found by | The seeded test of undo, in 15 of 60,000 seeds |
| how it showed | An undo wiped a colleague's concurrent value, and one of the two, or neither, was told. |
| cause | Two edits each displace what their authors expect, and together displace a third value, by way of an equation of three terms or a constraint that the other had not seen. The winner judged only the writes that arrived, once, and along one path. |
| fix | An edit names its own writer's displaced writes too, so one that displaces an unnamed write on another copy has surprised its author, and that copy looks for an own edit behind it. A late write that shows only by way of a constraint is judged again after each late edit. Own keeps are claims. A name tells eight neighbouring ops apart, so giving up `x` does not give up `y`; a stored edit's name still covers a whole edit. |
| test | `no_undo_removes_the_others_work_without_both_being_told`, with the 15 seeds |
| cost | For a second after an own edit, a colleague's edit to the same group may take a solve of its own, up to 20,000 changed values between two reviews. The step that takes over a colleague's two-way drag has 14 more bytes where it had 7. |

In three of the seeds the test was wrong: it looked for a value under its shape's id, which a double had taken. It now looks by identity too.

The test is also stricter. The winner must always hear, and a colleague's value that follows a constraint must survive an undo in plain sight. That found two more faults:
a late write that its own writer then moved unawares was blamed on nobody, and a colleague's new lock could turn an undo towards another value.
Seeds 0 to 59,999 pass. Of 60,000 that played no part in the work, 2 failed, and 3 of about 45,000 more with the final code (4003950, 4021701 and 4059401, which were not studied). The test still does not count a remade shape's first values, without which 3 in 6,000 fail.

| seeds that still fail | what happens |
|---|---|
| 3011896, 3059950 | The loser's keep holds a value that they once typed. Both hear of the value that was tied to it, but only the loser of that one. |
| 188829, 212887, 2023919, 163054 | Undos have written one value back and forth. Both are told, but in the wrong roles. |
| 141725, 1007223 | Both add and remove constraints on one group while apart. Only one is told. |
| 192092 | The test's fault: a kept value equals by chance one that was once typed. |

In seeds 0 to 5,999, about one in eight values that a winner is told of is one that the loser is not, mostly because its author had since tied or moved it. It was one in seven.
