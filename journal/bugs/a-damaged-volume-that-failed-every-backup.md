# A damaged volume that failed every backup

**Found by.** A tester, with `operator-one-damaged-volume-fails-every-backup`.

**How it showed.** With damaged volumes on one server of three, each backup ended with "the server stopped sending it", while the status was well.

**Cause.** They were read after the answer had begun. So no other server was asked, and this one never learnt of its damage.

**Fix.** They are read first. A server that has just synced with peers refuses, and opens its folder again, which mends it. Any other gives a backup without the record, which says so.

**Test.** `a_damaged_volume_is_mended_and_another_server_gives_the_backup`, `the_only_server_gives_a_backup_without_its_damaged_record_and_says_so`.

**Cost.** The record's volumes are read twice.

**Rejected.** Always opening the folder again: asking the last server for a backup would set its sound layout aside.
