# A list that lost, and said nothing

**Found by** a test that failed once on a busy machine.

**How it showed.** A colleague saved `V.part` while `loft import` ran. It printed only "updated 1 value".

**Cause.** The two edits were a millisecond apart, so either could be stamped later. The import heard of a colleague's value that it had replaced, and passed over the news that its own had lost.
That the list lost in the failed run is inferred from its output.

**Fix.** It prints both, each with the edit that brings the value back, and exits with 1.

**Test.** `a_part_list_names_whichever_value_lost_...` in `crates/loft/tests/cluster/files.rs`. It took for granted that the list would win. It now plays both orders, and demands the line that fits the value which stands.
