# Deleted while a site was saving

**Found by** a tester, with `stress-archived-layout-saves-at-cut-off-site`.

**How it showed.** With a site cut off, `archive` and `delete` both succeeded at once. That site went on confirming edits as saved, and deleted them at the heal.

**Cause.** Both returned once the directory had the change. Servers go by their machines' mirrors.

**Fix.** The directory asks every machine with one of the layout's servers or relays whether its mirror, on disk, has the layout archived. `archive` names those that do not say so, and exits with 3. `delete` is refused unless `--write-off` names them all, and those set their folders aside.

A majority of each site would not do. One server that has not heard takes edits, and its neighbours store them without asking who sent them.
The question is the list of layouts, which 0.4.0 answers too, so it works during an upgrade.

**Test.** `a_layout_is_not_deleted_unasked_while_a_machine_may_still_be_saving_its_edits`.

**Cost.** Either command takes up to 8 s when a machine hangs. With a dead machine, deleting waits for its replacement or needs `--write-off`.
