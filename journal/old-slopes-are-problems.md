# Old slopes are problems, and nobody edits them unasked

**The problem.** 0.4.0 stored a slope with no `adjust`, so two people's heights could change its pipe's length. In 0.5.0 the arbiter removed each and defined it again, in a loop that ran for ever. That gave two wrong answers.

- A removal from an offline laptop, or within a second of a thaw, ended only the old constraint. The slope came back, and nobody was told.
- The new constraint had an `adjust`, so it counted as another. Taking back the change that made the slope kept it and moved the other end. Every restore from an older release made an edit, and comparisons called it changed.

| option | outcome |
|---|---|
| narrow every old slope by a rule, with no edit | One that computes a length now would give other values. Stored layouts must not |
| an op that narrows a constraint in place | It keeps the identity. But no definition has ever changed, and snapshots, patches, the arbiter and comparisons all rest on that. Too much for slopes that 0.5.0 has nearly all replaced |
| have the new definition fall if another edit removes the old | A verdict would depend on an edit that may come a week later |
| wait after a thaw | It only moves the window |
| **list each as a problem, which one click ends** | Chosen. The loop is deleted |

A person's edit has a name on it, shows in the activity, and races with a colleague's like any other replacement. A problem stops a release, so a pipe that may have stretched is not made unseen. A slope whose heights are both locked or frozen cannot be narrowed, and is listed once one is free.

**The cost** is that a layout which comes straight from 0.4.0 can still stretch a pipe until somebody clicks. One that has run 0.5.0 has only the slopes that were frozen or locked all along.

**One constraint.** Defining an old slope again always gives it its heights as `adjust`. So `adjust_alike` takes no list and that list for the same, and differences and comparisons use it. That also mends the layouts that 0.5.0 has restated. The gist of a constraint was left as it is, since sisters have stored its hash.
