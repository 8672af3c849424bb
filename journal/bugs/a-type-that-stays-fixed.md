# A type that stays fixed

**Found by** a tester: [`316` cannot become `316L`](a-first-value-fixed-the-type.md). It is still so. Two fixes were written, and neither was taken.

| design | what stood against it |
|---|---|
| An op that changes an attribute's type | It clashed with other changes in eight files, and never ran in the simulator or beside 0.4.0 |
| No new op: each write to a further attribute also clears the other type | It touched 36 files, and no test had run when time ran out. Every such write costs two ops. A rule from somebody who had not heard of the text reads 0 |

`a_number_can_become_a_code` is expected to fail. No fix of `Material` beside `material`, of a strange second table or of hidden layers was taken either.
