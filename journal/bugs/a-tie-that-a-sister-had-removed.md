# A fix brought back a tie that the sister had removed

**Who found it.** A tester, with `judge-apply-revives-what-the-sister-removed`.

**How it showed.** Carrying a changed gap made the tie again, unasked. A repeat also made again a shape that the sister had deleted since.

**The cause.** Only ties that go were held against the older release.

**The fix.** A tie that replaces one which the sister lacks is left out, with a question.

**The test.** `a_tie_that_a_sister_removed_is_not_replaced` in `crates/difference/tests/releases.rs`.

**Still open.** The repeat. A sister that has deleted the shape has the same state as one that never had it, so this needs the sister's past, which `apply` does not read. A test is expected to fail.
