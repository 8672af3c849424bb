# An import counted lines for verdicts

**Found by** a model tester.

**How it showed.** `loft import` never ended if a relation of the file held already. If one line became several definitions, it could end before a rejection.

**Cause.** It waited for as many verdicts as the file has constraints.

**Fix.** It waits until its copy awaits none.

**Test.** `an_import_ends_though_a_relation_holds_already_and_so_gets_no_verdict`.

**Cost.** None.
