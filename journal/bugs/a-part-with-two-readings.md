# A part with two readings

**Found by** a tester, with `papers-release-made-during-an-upgrade-has-two-contents`.

**How it showed.** Half-way through an upgrade, a release of `steel = 1.4404` also had 1.4401 at an old server.

**Cause.** The new reading of queries, and the new facings, were used at any level.

**Fix.** Below level 7 a release uses the old facings, and is refused if the two readings pick different shapes. Releasing by the old reading would have put the wrong steel on the papers.

**Test.** `a_part_that_an_older_node_reads_otherwise_waits_for_the_upgrade`.

**Cost.** Such a query needs quotes until the upgrade ends.
