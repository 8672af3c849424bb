# An old release's drawing gained rows

**Found by** a model tester, who exported two releases in each format with 0.6.0, upgraded, and exported them again. No release had it.

**How it showed.** The draw.io file differed, and `loft release verify` said that the one which 0.6.0 had written did not match.

**Cause.** Drawings had begun to carry specifications, whatever the release's level.

**Fix.** A release from before level 9 has no rows in its drawing, and `verify` tries both forms, as it does for a PCF.

**Test.** `the_drawing_of_a_release_from_before_level_9_keeps_its_bytes`.

**Cost.** Such a drawing imports without its specifications. The release's layout file has them.
