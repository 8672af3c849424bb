# Papers beyond the part

**Found by** a tester, with `papers-one-digest-has-two-cut-lists`.

**How it showed.** Two releases compared as equal, and had different cut lists. A pipe was cut with a release, and was on none of its sheets.

**Cause.** Bills count by middles and take off all fittings. Sheets and comparisons used only the matching shapes.

**Fix.** Both use `Query::on_papers`. The digest is still that of the layout file, which has only the matching shapes. Widening that file was not tried.

**Test.** `two_parts_whose_cut_lists_differ_compare_as_different`, `the_sheets_of_the_rest_have_each_pipe_that_is_cut_with_it`. `the_export_of_a_part_has_the_cut_list_of_that_part` is expected to fail.

**Cost.** A comparison of parts finds the fittings of both layouts.
