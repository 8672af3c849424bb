# An import that came twice

**Found by** a tester, with `bulk-repeated-import-shows-twice`.

**How it showed.** A large import at a cut-off site was interrupted while it awaited its verdict, and was run again. After the heal every shape was there twice, under "no problems".

**Cause.** Nothing hidden had a claim on its id, though an import whose last edit is saved will show without its importer.

**Fix.** A curtain whose raising lock awaits its verdict claims its ids, against other imports and ordinary edits alike. One that is still down claims nothing, so that an import that died
half way can be repeated at once. If both go on, the later to end is refused.

**Test.** `one_that_awaits_its_verdict_claims_its_ids`.

**Cost.** At a cut-off site, a second drawing with the same cell ids is refused until the heal. Two sites that had not heard of each other could still each import one file: see [the next entry](an-import-from-two-sites.md).
