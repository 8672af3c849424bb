# A root was rounded before it was used

**Found by** a model tester. `10000 * sqrt(2)` gave 14,140.

**Cause.** A root is rounded to a micrometre, which suits a length and not a factor.

**Fix.** Stored formulas, and the files of releases, must keep their values. So `sqrt` means what it did, and a root that is typed as a factor, in the editor or in an edit, is spelled as the root of a larger number that is then divided. The editor shows it as typed. An exact `sqrt` would have moved shapes at the upgrade, or changed the digest of a release's file.

**Test.** `a_root_is_not_rounded_before_it_is_used`, and `only_a_root_that_is_a_factor_is_spelled_otherwise_and_it_reads_as_typed`.

**Cost.** A longer text in exports. A layout file that is written by hand is read as stored, so its roots are still rounded.
