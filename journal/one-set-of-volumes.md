# One set of volumes

**Problem.** With a budget of 128 MiB, one heal in four took some folder a third past it. That server had fallen behind its neighbours in the cut, and took over a neighbour's trailing copy. It kept its own volumes
until it had all of the other's, in case the lender was lost. Take-overs had become common once [only one server of a site fetches](one-way-to-fetch.md).

The test hid a worse form, since its cluster was new. One that has run for some hours has a full set in its checkpoint, and no checkpoint is made during a cut. So every server held two sets at
every long heal, and one that took over held three. A set is up to half the budget.

| option | against it |
|---|---|
| Decline to take over when short of room | The logs that it would read instead are trimmed first, for the same budget |
| Go back to the checkpoint when a take-over begins | It is as safe as a crash, and would do for a new cluster. The checkpoint's set stays |
| Drop its own volumes | If an overdue edit needs one and the lender is lost, only a rebase helps: too much for one lost disk |
| Drop them once more servers are past the cut than can be lost | In a heal one server of each site is past it first, and those three can be lost |
| **Keep those that a cut has looked in** | One more field in the checkpoint |

A cut is a function of the rulings, so it looks in the same volumes on every server, and again after a crash. The copy that is ahead therefore knows exactly what an earlier one needs to follow it, which is
nearly always nothing. That goes alike for a copy and its own checkpoint, and for a lender and its borrower. The list is in the checkpoint because a lender may have restarted, or have borrowed its copy itself.
It has at most 1,024 names. What it has forgotten, or never knew, counts as needed.

**Cost.** After a crash a server may lack its oldest volumes until it has worked through its log again.

**What still passes the budget.** The log, while settlement waits. The volumes that an overdue edit needs, until the next checkpoint. The record's volumes are kept as before, since readers may need any of them
from the moment of a start. So the room that a small disk keeps free is still reckoned for three sets.
