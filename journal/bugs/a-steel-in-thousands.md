# A steel in thousands

**Found by** a tester, with `papers-part-list-writes-a-regrouped-steel`.

**How it showed.** An untouched `1.4404` that came back as `14.404` was written.

**Cause.** A thousands mark was known only before exactly three digits.

**Fix.** `is_regrouped` holds such a cell back. Easing `worths` would also have held back a correction from 14404 to 1.4404.

**Test.** Two more cases in `overwriting_writes_no_cell_that_only_a_spreadsheet_has_changed`.

**Cost.** None.
