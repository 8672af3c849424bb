# A print of the beginning alone

**Found by** a model that read the code.

**How it showed.** Two twins' edits of one number, time and length, which differed only after 64 KiB, had one print. A node's word that it had one proved the other saved.

**Cause.** The print covered no more, to spare the server's thread.

**Fix.** From level 7 nodes print all of an edit. An author takes either print of its own edit, so it needs no level, and what was noted before the upgrade still counts. A relay learns the level from the permits of its copies.

| option | why not |
|---|---|
| Have a large edit begin with a hash of itself | Its ops have their places before its size is known |
| Take no large edit as saved until the feed brings it back | Nodes compare prints too, and would save an edit behind a twin's |

**Test.** `a_large_edit_is_not_proven_saved_by_a_twins_that_begins_alike`, which fails with `LOFT_LEVEL=6`.

**Cost.** A node hashes a large edit two or three times on its main thread. That is about 1 ms for each MiB by BLAKE3's usual speed, and not measured.

## The same in settlement

A trailing copy's print covered 1,024 ops. It took the second of two such twins for a resend, so a saved edit was lost. Cuts of level 7 print every op, and place an edit that must move by that. A print that an earlier cut noted still counts.

`large_edits_that_begin_alike_both_take_effect_once` has one shape for two with the short print. It costs one more encoding and hash of each large edit that makes something, on the trailing copy's thread.
