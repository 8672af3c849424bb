# Verdicts on what never showed

**Found by** [its author](../an-import-behind-a-curtain.md), who left it open.

**How it showed.** `loft client` printed that the constraints of a large import were accepted, and the import then failed.

**Cause.** Each load is judged as it comes.

**Fix.** The command holds those lines until the import shows, and drops them if it is given up. Holding them in the copy would have cost every browser the memory too, and a browser shows only its own verdicts.

**Test.** `verdicts_are_printed_only_for_an_import_that_shows`.

**Cost.** About 60 bytes for each constraint until then, and they come in one burst.
