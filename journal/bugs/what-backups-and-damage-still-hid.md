# What backups and damage still hid

**Found by** the model tester `ops`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A backup lacked history that two of three servers had, and replaced a fuller one | The first server that was well was asked, though its smaller budget had made it forget | The status says up to when a server has forgotten, and the command prefers the earliest | `a_backup_is_taken_from_the_server_…` |
| Of two overlapping commands, the older backup replaced the newer | Nothing was locked from the comparison to the rename | A lock file in the folder, removed afterwards | `a_backup_does_not_replace_one_that_another_…` |
| A flipped bit in the history's only copy of a segment held up a change of servers for ever | Its holder sent it unchecked, and read only footers at its start | It checks what it sends, and one stored segment a second after a start | `a_damaged_segment_is_found_…` |
| `loft status` was well for a day after a release was found damaged everywhere | A failed read on use did not reach the mending loop | It does | `a_release_that_turns_out_to_be_damaged_…` |
| A gap in a restored history never passed the retention | It was numbered after the last file, and a gap is forgotten only with a later item | It is numbered before the last file | `a_gap_that_no_peer_can_fill_is_reported` |

**Rejected.** Keeping any backup that remembers further back than the new one: a full history forgets a little every day, so each night's backup would get a new name.
Locking the folder itself: a server holds that lock on its data folder.

**Cost.** Once a history has forgotten anything, a backup first asks every server for its status.

**Still open.** If the servers that remember the most are down, the fuller backup is still replaced, for the reason above. `a_backup_stays_while_the_only_server_that_has_its_history_is_down` is expected to fail.
