# Two parts that compared as equal

**Found by** a tester, in Chromium and with `loft release compare`.

**How it showed.** Releases of two regions, with 7 and 14 shapes, gave "No shape differs".

**Cause.** Each stores the whole layout. The comparison applied both queries to both layouts.

**Fix.** Each side has only what its own query picks. With one query for both, a shape that left the part by changing is still listed with its change, which says more than "removed".

**Test.** `what_only_one_of_two_parts_has_is_a_difference`.

**Cost.** A part that is compared with a whole release now lists all the rest as added.
