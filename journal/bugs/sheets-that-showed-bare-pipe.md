# Sheets that showed bare pipe

A tester found it in a browser, and with `files-sheets-mislead`. A region's sheet drew and dimensioned a crossing pipe beyond the region, without the fittings there, and showed no edge. A slanted pipe gave blank sheets.

The picture was cut to the paper and not to the region, and had only the shapes that matched. Sheets were chosen by bounding boxes.

A region is now outlined, and the picture is cut to it. That alone would not help a released block or `block = 12`, so sheets also have every fitting that comes off one of their pipes.
A pipe with no label is only on the sheets that its line crosses.

The tests are `a_sheet_has_the_fittings_of_its_pipes` in `crates/exchange/tests/files/bills.rs`, and `a_slanted_pipe_is_only_on_the_sheets_that_it_crosses`.
