# Two turns leave two sets of checks

**Found by** reading. `two_concurrent_turns_leave_one_set_of_checks` now shows it, and is expected to fail. It is not fixed.

**The cause.** Each turn removes the old check and makes its own. Only a freeze can reject a check.

| option, not built | why not |
|---|---|
| reject the check that is judged second | The later writes win, whichever is judged first. So the check that is right could be the one that goes |
| remove the check of the earlier turn | It may be accepted already, and no ruling takes back a verdict. The block's constraints can be the earlier turn's, too |

Nothing is lost. A check that fails is a problem, and can be removed.
