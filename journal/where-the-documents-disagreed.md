# Where the documents disagreed

**Found by** a model that listed the promises of 0.2.0. It named 29 places, D1 to D29, where two documents said different things. The rule was to mend the system
where it could keep the stronger statement, and the words only where it could not. Another model then checked each against 0.3.0.

| | how it was settled |
|---|---|
| D1, same edits | Copies with the same edits can differ while one has yet to hear a verdict, since the brief lets no cut-off site decide one. Rulings are made from the edits alone, and reach every copy. The manual's form stays. The seconds of a fork are a known issue. |
| D2, constraints that hold | An attribute that nobody wrote is now [held as empty](bugs/a-rejected-formulas-hidden-write.md), so a constraint on it is enforced. `null` [stays](limits-that-no-fix-removes.md). |
| D3, loss and repeats in a fork | [No edit is made again](bugs/one-name-for-life.md), so none takes effect twice. No disk budget loses a side: only a rebase can, which an administrator orders after more disks are lost than is covered. |
| D4, own edits in a fork | Nothing is hidden to be made again. That a copy lacks one side until the fork is mended is a known issue. |
| D5, one reason and a final verdict | [Verdicts wait for both sides](bugs/verdicts-on-one-side.md), so none is overturned. `unknown` is in the table of verdicts. After 30 days or 255 forks it is a known issue. |
| D6, late edits | [Settlement waits](bugs/settlement-that-gave-up.md). Only an edit that was unsaved for longer than the reach is out of order. The manual no longer says "however late", and the README has the limit. |
| D7, what a cut-off copy refuses | [A limit](limits-that-no-fix-removes.md), which the README states. |
| D8, a belated author | [Told after a reload, a patch or a kill too](bugs/a-belated-author-who-was-not-told.md). |
| D9, rollbacks | [`sync` waits](bugs/a-sync-after-an-unseen-rollback.md). |
| D10, trimming | Both pages now say that logs grow while settlement waits for a site. |
| D11, a folder's edits | A folder [always opens](edits-that-are-set-aside.md). Promise 1 says when an edit is handed back. |
| D12, lost work | Most cases are fixed. So is [only the loser is told](bugs/only-the-loser-is-told.md). The rest are known issues. |
| D13, undo | [Undo is tried out](bugs/trying-an-undo-out.md). What one made offline wipes is listed as lost. |
| D14, history | It [lists both sides](bugs/a-history-with-one-side.md) of a fork, and the exception is gone. |
| D15, backups | "Backup" meant both a Loft backup and a copy of the data folders' files. The second now has other words. Both pages say that a backup names what it lacks. |
| D16, releases without a site | They wait for 20 s and are refused, in both pages and on a real cluster. |
| D17, upgrading | The installation page sends a change of protocol to the steps for that, and names the packages 0.3.0. |
| D18, a site that cannot save | The alert says that its users save at another. |
| D19, a retired node's page | Nodes refuse its origin, as they must for an address that the cluster no longer owns. The editor's page says so. |
| D20, exports over HTTP | They [wait for every site](bugs/an-api-weaker-than-its-manual.md) unless they have `sync=false`. |
| D21, parameters | Every route takes `timeout_ms`, and every read `after` and `sync`. The new route `snapshot` always syncs and takes neither, which the manual now says. |
| D22, refusals | The manual and the API's description list the same reasons. The new `damaged` had been left out of the second. |
| D23, kinds of problem | Both list the same nine. |
| D24, requests at once | 32 are under way, and 2,000 was the burst of a rate. |
| D25, the API and verdicts | The words were stale: requests run on the live layout, and the judge has its own. |
| D26, export and import | See [exports that did not come back](bugs/exports-that-did-not-come-back.md). One with over 16,384 crowded attributes is a known issue. |
| D27, looser tests | `loft check` takes either rounding of a tie, because 0.2.0 documented that and files from other programs may rely on it. The solver is held to the exact rule by the reference solver. The simulator's 11 s bounds the cluster's time, which follows the newest edit, and not one copy's lead. |
| D28, long labels | One figure was stale. It is now given once. |
| D29, large messages | The same. |

## What is promised less than in 0.2.0

Each is the cost of a fix.

| in 0.2.0 | now | the fix |
|---|---|---|
| An absent site never stops trimming, and a folder keeps to its budget | Logs grow while settlement waits, and a nearly full disk stops saving | [settlement that gave up](bugs/settlement-that-gave-up.md) |
| `sync` goes on with one server of a site down | It waits if another has started since, and after a power cut for all nine | [a sync after an unseen rollback](bugs/a-sync-after-an-unseen-rollback.md) |
| Verdicts go on without one site | They can wait for one that is lost just after a heal | [verdicts after five seconds in doubt](bugs/verdicts-after-five-seconds-in-doubt.md) |
| A clone's edits are made again for it, and so are a stranded tab's | They are handed back | [one name for life](bugs/one-name-for-life.md), [edits that are set aside](edits-that-are-set-aside.md) |
| `unknown` is a verdict only after 30 days | Also for a clone, and after 255 forks | [a rejection that the twin had heard](bugs/a-rejection-that-the-twin-had-heard.md) |
| A copy's clock cannot put an edit over 4 s ahead | An offline tab's date can | [a laptop that slept](bugs/a-laptop-that-slept.md) |
| A site that has lost its disks refills unaided | If every site has lost most, it takes a command | [a second cluster of retired servers](bugs/a-second-cluster-of-retired-servers.md) |
| An edit may have 12,000,000 parts | 4,000,000 | [a small edit with a large cost](bugs/a-small-edit-with-a-large-cost.md) |
| An HTTP import or export works at a cut-off site | The import is refused, and the export needs `sync=false` | [an import that was repeated](bugs/an-import-that-was-repeated.md), [an API weaker than its manual](bugs/an-api-weaker-than-its-manual.md) |
| A `PN` column is a part number | It is not read | [part lists that wrote what nobody typed](bugs/part-lists-that-wrote-what-nobody-typed.md) |
| A verified address links an administrator | Only in the first week | [the provider's word](the-providers-word.md) |

Other new caveats state what was true before and not said, such as a long chain of sites, or a clock that runs fast while offline.

## The upgrade steps

They were followed as written, from 0.1.0, from 0.2.0, and from folders of 0.1.0 that 0.2.0 had opened. The clusters had nine servers, a relay, TLS, users, revoked tokens, releases, backups, and client folders with unsaved edits.
Further runs stopped a cluster under load after a server had been replaced, and had open and closed tabs with unsaved edits. Digests, exports, releases, users and tokens were the same afterwards, every unsaved edit was saved, and the old
backups restored. Histories and comparisons differed only by the new rules for `overridden` and `remade`.

The steps lacked four facts: a client with no folder cannot save afterwards, an old tab says **Signed out** until it is reloaded, old programs cannot open the folders again, and of 0.1.0's exports only layout files still verify.
