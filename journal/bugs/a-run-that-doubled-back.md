# A run that doubled back

**Found by** the project itself, as a known issue with no test.

**How it showed.** The middle pipe of a U was shortened to nothing, or a corner was moved behind the one before. Two pipes of the run then lay on one line, and the problem list was empty.

**Cause.** `overlap` compared only the mounted ends that leave one place of one shape. A pipe and the next in its run are not such a pair, and the two ends of a pipe with no length count as two places.

**Fix.** From each end, the list follows the run past any pipes with no length, and lists the newer of the two pipes if the next goes back along the same line. That takes no mount, so it covers imports and scripts.
The walk for `through` had stopped at a pipe with no length that it entered by its second end, and no longer does.

**Test.** `a_run_that_doubles_back_on_itself_is_listed_once`. The editor's seeded test met such a run at seed 146, and its geometry had called that sound. It now demands that each is listed.

**Cost.** A look at each end's neighbour for each list. A stored layout with such a run now needs it mended or accepted for a release.
