# A test that trusted two clocks

**Found by** the full test run, at a load average of 300.

**How it showed.** `a_delete_removes_constraints_that_its_author_never_saw` found B at 1000, and wanted 100.

**Cause.** One offline copy defined a link, and another deleted its shape a millisecond later. Each copy's clock is behind its server's by the delay of a
message, which on that machine was longer. So the deletion could rank first, and 1000 is then the right answer. That is inferred from the value: the
run kept no history.

**Fix.** The test was wrong. The first copy now syncs before the second, still offline, deletes. Its assertions are the same. The other tests in that file
either hold in both orders or have a `sync` between the edits.
