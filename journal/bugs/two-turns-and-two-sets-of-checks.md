# Two turns left two sets of checks

**Found by** reading. `two_concurrent_turns_leave_one_set_of_checks` shows it.

**The cause.** Each turn removes the old check and makes its own. Only a freeze could reject a check.

| option | why not, or why |
|---|---|
| Keep the later turn's, whose writes win | The earlier may be accepted already, and no ruling takes back a verdict. Where shapes are tied, the constraints are those of the first to be judged, so its checks are the right ones |
| Give a check an origin, and have a server remove the one that fails | Right in every case, but a new field in snapshots, patches, digests and the record |
| Have a server remove one of two namesakes on the same shapes | Two people's own checks can meet so too |
| **Reject the one that is judged second** | Chosen. A turned check awaits a verdict already, and its edit says which it replaces. The block keeps the ties of one turn |

A rival has the same id and shapes. It counts only if the replaced check has gone for good, or the rival's edit replaces that too. So a check that merely took the id keeps nothing out.
It begins at level 8, since earlier programs would call it the rejection of a freeze.

**What it costs.** Two turns the same way give equal checks, and either will do. If they go opposite ways and the check's shapes are not tied, the later turn places those, and the check that stands may be the other's.
It is then a problem if it fails, and the rejected rule is in its author's inbox. That was why this option was first turned down.
