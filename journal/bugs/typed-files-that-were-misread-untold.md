# Typed files that were misread untold

**Found by** a tester, with `paper-typed-files-are-misread-untold`.

**How it showed.** A second table headed `Line,System` wrote systems as part numbers. A row with a comma, in a list of semicolons, was dropped. A drawing's `Bore` of `DN80` gave the bore of the line's width. Nothing said so.

**Cause.** A second table was known only by its heading of ids. A row of one cell was taken for a title. Only the lower-case `bore` was reported.

**Fix.** A row that names no shape, and has an attribute's name for a value, starts a second table. A tester then had a sound list refused for the row `X9,Insulation`, so the name of a further attribute now counts only after a gap. A row of one cell that has another separator after its first word is refused. The bore is reported. A second table none of whose headings means anything to Loft or the layout is still read as rows, with a note that its first id is unknown.

**Test.** Two cases in `a_list_that_cannot_be_trusted_changes_nothing_and_says_why`, and `a_drawings_bore_that_cannot_be_read_is_reported_in_any_case`. Only the tester's script was seen to fail before the fix.

**Cost.** A title such as `Valves, aft` between rows with semicolons needs quotes.
