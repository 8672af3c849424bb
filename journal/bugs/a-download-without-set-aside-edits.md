# A download without the edits that were set aside

**Found by** a reviewing model.

**How it showed.** **Download this copy** lacked edits that were set aside, and was not offered while only those were unsaved. After a restore from a backup they were gone.

**Cause.** It wrote the tab's layout, which those edits are not in.

**Fix.** They come in a second file, in the form of the list of handed-back edits. They cannot go into the first: they rest on edits that the tab lacks, and making them
again would put them over the user's later work.

**Test.** "a download has the edits that are set aside", in `web/tests/stranded.test.ts`. **Cost.** The browser may ask once whether the page may download two files.
