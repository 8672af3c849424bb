# Two backups beside an empty site

**Found by** the model tester `oper`. An earlier tester had seen it once.

**How it showed.** One site was restored from Monday's backup, one from Tuesday's, and the third started empty. Both restored sites saved edits, on different layouts. One side's were then lost.

**Cause.** A restored server served once it reached a majority that had no other backup. Empty servers have none, so they counted for both. They also took whichever backup reached them first.

**Fix.** Only servers that show the same backup count, unless an administrator has run `loft cluster refill`. An empty server takes a backup only from a server that serves it or has a ruling.

**Test.** `empty_servers_count_for_neither_of_two_backups_and_take_the_one_that_wins`.

**Cost.** A cluster in which only a minority was restored waits, as the manual already said.
