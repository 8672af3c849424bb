# A run that overwrote its own folder

**Problem.** Tests that run `loft chaos` failed now and then with an `overwrote` "without cause". Of 20 runs of 15 seconds with
`--faults kill-client,offline --clients 2 --rate 50` at two sites, 5 failed, with 6 such notices among 2,328 that were judged.

**Cause.** All six were alike. A run drags a chain, a colleague drags it unseen, and the run is killed. The next run of that folder drags
the chain again before the loss is settled. The winner is whoever holds the attribute at the end of the cut, so it is the new run. The record
gives one side only when loser and winner are one writer, and these are two. So the new run printed `overridden`, which is true, and
`overwrote`, which says that a colleague's work was lost, and is false. The first guess had been that both were earlier runs. That has the same cause, but
in these histories the winner was always the present run.

| option | |
|---|---|
| Let the judge allow it | The notice is false. |
| One side in the record when both writers have one user | All who share the cluster's secret are one user, and would never be told that they had won. |
| Hide the winner's side in the copy's list too | The record would hold a side that nobody can dismiss, and a user's inbox would differ between clients. |
| **The copy does not announce the winner's side of its own writers' loss** | Only the copy knows which writers are one folder's. Chosen. |

So `inbox` still lists both sides of such an entry, as it does for two tabs of one user, and one `dismiss` closes both.

**The judge.** It had been loosened so that the winner may be a third run, which dragged later. That is the rule: the drag that displaced the
lost one must still be one that is not known to have seen it. But the same change let an `overridden` with `sure: false` pass with no rival at all.
Now every notice needs another run's drag that does not come before the lost one. Judged again, the 20 histories give the same six faults and no others.
