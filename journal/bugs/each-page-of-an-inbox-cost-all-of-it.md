# Each page of an inbox cost all of it

**Found by** a model tester, with `listing-an-inbox-is-quadratic`.

**How it showed.** After one concurrent move of 100,000 shapes, each of 200 pages took the server a second, and 1.3 GB.

**Cause.** Each page read the whole inbox from the record, copied it, and made a report of every entry.

**Fix.** A node keeps the inbox for 30 s while there is a next page or more to dismiss, and reads only what the record has gained. Reports are made only for the page. `loft inbox` asks for the largest pages.

**Test.** `a_later_page_reads_only_what_is_new_and_goes_by_that`.

**Still open.** The script times four first pages, one of which reads everything. Their mean fell from 1 s to about 0.4 s, and it asks for 0.15.

**Cost.** The inbox stays in memory that long. Each page still sorts all entries into their reports.
