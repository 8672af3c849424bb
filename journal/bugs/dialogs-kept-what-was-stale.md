# The export dialog and the inbox kept what was stale, and forgot what was not

**Found by.** A model tester, in Chromium.

**How it showed.** A dialog that stayed open while a site came back printed "without site c". It forgot Group by when the format changed. Dismiss all left "Site c is back", and another tab never heard of a dismissal. A filter counted the rows of specifications as shapes.

**Cause.** Each was read once, or made afresh, with no regard to the rest.

**Fix.** The dialog asks again which sites are absent, and keeps its boxes. Dismiss all includes returns, and tabs tell each other. The filter leaves rows out.

**Test.** "what a site's return leaves stale is cleared" and "an export's settings outlast a change of format" in Chromium, and `lifts::a_filter_counts_no_rows_of_a_specification`.

**Cost.** None.
