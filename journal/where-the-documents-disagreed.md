# Where the documents disagreed

**Found by** a model that listed the promises of 0.2.0. It named 29 places, D1 to D29, where two documents said different things. The rule was to mend the system
where it could keep the stronger statement, and the words only where it could not.

| | how it was settled |
|---|---|
| D1, same edits | Copies with the same edits can differ while one has yet to hear a verdict, since the brief lets no cut-off site decide one. Rulings are made from the edits alone, and reach every copy. The manual's form stays. |
| D2, constraints that hold | An attribute that nobody wrote is now [held as empty](a-rejected-formulas-hidden-write.md), so a constraint on it is enforced. `null` [stays](limits-that-no-fix-removes.md). |
| D3, D4, D5 and D14, forks | [No edit is made again](one-name-for-life.md), so none takes effect twice. What is left is among the README's known issues. The reason `unknown` is now in the table of verdicts. |
| D6 and D10, late edits and trimming | [Settlement waits](settlement-that-gave-up.md). Only an edit that was unsaved for longer than the reach is out of order, and the manual no longer says "however late". |
| D7, what a cut-off copy refuses | [A limit](limits-that-no-fix-removes.md). |
| D8, a belated author | [Told after a reload or a patch too](a-belated-author-who-was-not-told.md). |
| D9, rollbacks | [`sync` waits](a-sync-after-an-unseen-rollback.md). |
| D11, a folder's edits | A folder [always opens](edits-that-are-set-aside.md). Promise 1 now says when an edit is handed back. |
| D12 and D13, lost work and undo | [Undo is tried out](trying-an-undo-out.md). What is left is among the known issues. |
| D15, backups | "Backup" meant both a Loft backup and a copy of the data folders' files. The second now has other words. |
| D16, releases without a site | They wait for 20 s and are refused. The promises page said only that they wait. |
| D17 and D18, upgrading and an alert | The words were wrong, and are mended. |
| D19, a retired node's page | Nodes refuse its origin, as they must for an address that the cluster no longer owns. The editor's page now says so. |
| D26, export and import | See [exports that did not come back](exports-that-did-not-come-back.md). |
| D27, looser tests | `loft check` takes either rounding of a tie, because 0.2.0 documented that and files from other programs may rely on it. The solver is held to the exact rule by the reference solver. The simulator's 11 s bounds the cluster's time, which follows the newest edit, and not one copy's lead. |
| D28 and D29, long labels and large messages | One of the two figures was stale in each. |
