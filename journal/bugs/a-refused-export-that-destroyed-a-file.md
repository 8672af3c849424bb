# A refused export that destroyed a file

**Found by** the model tester `clients`.

**How it showed.** With the disk full, `loft client` refused an `export` request, and the good export at that path was cut to 4,096 bytes.

**Cause.** The request opened the file for writing, where `loft export` writes beside it and renames.

**Fix.** Both use the same function.

**Test.** `an_export_takes_the_place_of_an_earlier_one_without_writing_over_it`.
