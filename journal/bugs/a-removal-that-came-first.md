# A removal that came first

**Found by** a tester (`depot2-orphans-are-lost-untold-when-the-draft-is-resent`).

**How it showed.** A site was lost with a script's edit. Ann had removed a tie of that edit and defined another on its shape, both `unseen`. After their release the script sent its edit again. The old tie was back, or the new one stayed rejected, and her inbox was empty.

**Causes.** A layout keeps no mark of a removal. And the record left a definition that was rejected for a missing shape to be told with that shape's deletion, which never came.

**Fix.** A release leaves a sequel in the ledger for each lost edit whose work it removes. That is an ordinary edit, saved once the lost one is visible, and a `sync` waits for it. A cut tells of such a definition unless an edit in hand deletes its shape.

| option | against it |
|---|---|
| Refusing the lost edit for good | It can be saved at another server during the release. And a client could name a colleague's next edit |
| Marks of removals in the layout | Snapshots, patches and digests would change, for every copy |
| The trailing copy keeps the orphans | Each return would take an audit, and a reload of every copy |
| An inbox entry for the removal | It would be false if the edit never returns, and the work would not hold |
| Sequels for writes and definitions too | If both come in one cut the orphan works, and a definition would be made twice. Only a removal can safely be repeated |

None of those was built.

**Tests.** `deposited_removals_hold_whenever_the_lost_edits_are_sent_again`, which replaces an expected failure, and one through a power cut and patches. `a_deposited_definition_holds_or_is_in_the_inbox_whenever_its_lost_shape_is_sent_again` found it in neither place.

**Cost.** What was removed shows for a moment. The history lists the removal twice. Servers keep up to 16 MiB of sequels for ever, and a backup has none. Values and constraints on the shape stay in the inbox, to be restored by hand.
