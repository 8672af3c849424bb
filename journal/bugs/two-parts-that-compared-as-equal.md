# Two parts that compared as equal

**Found by** a tester, in Chromium and with `loft release compare`.

**How it showed.** Releases of two regions, with 7 and 14 shapes, gave "No shape differs".

**Cause.** Each stores the whole layout. The comparison applied both queries to both layouts.

**Fix.** Each side has only what its own query picks. With one query for both, a shape that left the part by changing is still listed with its change, which says more than "removed".

**Test.** `what_only_one_of_two_parts_has_is_a_difference`.

**Cost.** A part that is compared with a whole release now lists all the rest as added.

**What that broke.** A tester's `forms-compare-calls-a-thawed-block-removed` showed that after a thaw, the release of a freeze listed all its untouched shapes and ties as removed from the present, where its query picks nothing. Against the present, a released shape that is still there is now always compared. Refusing, as a bill does, would have withheld an answer that 0.4.0 gave. Two releases still differ by what only one has. The test is `a_shape_that_only_left_the_part_is_not_removed_from_the_present`.
