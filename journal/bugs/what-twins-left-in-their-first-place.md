# What twins' edits left in their first place

Two edits that claim one identity both move. Each was first applied where it stood, so that its shapes would have graves, and then taken back. Two faults came of that.

**Servers settled differently.** In one seed a new server's record had one row more. We expected a fault of the record. The row was a keep that only this server's replay had changed, so its settled layout differed too.
The twins' writes had one priority, and were to two attributes that a later tie joined. Which of two equal ranks wins depends on how the solver's layout was built, and this server had loaded a checkpoint.
A first guess at a small case, with a reused slot, did not fail. A search of 30,000 random ones gave the test's, which needs an overdue tie.

| option | against |
|---|---|
| Break ties in the solver by identity | Every comparison pays, for a state that should not exist |
| Have the replay skip all that was vacated | Leaves the tie in the trailing copy itself |
| **The later edit makes only its shapes there** | Chosen, at level 8. The search then finds nothing |

**A rejected definition closed a colleague's notice.** In its first place it had no verdict, so its names counted. If both twins are in one cut, the names now count only in the new place. With the case below, that was 34 of 43 failures in 12,000 seeds of settlement's own check. The others that we traced were writes to a shared identity on a line, for which either answer is right.

**Left open, and [since fixed](../what-cannot-move.md#names-that-are-withdrawn).** If the edit was accepted and settled before its twin came, its names have counted, and the writes are forgotten. Giving them back takes a search of the annals for each write, and for all that has named or replaced it since. It takes a modified client, and `nor_does_one_that_was_accepted_before_its_twin_came` was expected to fail.
