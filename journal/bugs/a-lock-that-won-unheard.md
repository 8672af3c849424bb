# A lock that won unheard

| | |
|---|---|
| found by | The model tester `tab` |
| how it showed | A lock or a formula beat a colleague's later value while its author had no tab open. Only the colleague was told. |
| cause | A later copy looked only at writes that were older than its user's last edit. A lock also beats later ones. Nor did it know that its user had defined anything, so it missed such a write in the feed too, and an open tab missed one inside a snapshot. |
| fix | A write to what is locked is looked at whatever its time. The keepsake has the time of the last definition. |
| test | `a_later_copy_hears_that_its_lock_beat_a_later_write` |
