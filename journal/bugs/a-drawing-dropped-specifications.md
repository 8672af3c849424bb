# A drawing dropped specifications

**Found by** a model tester.

**How it showed.** After an export to draw.io and an import, every length was `#error`, or was cut by the other layout's specification of that name.

**Cause.** Only shapes with a figure were written, and rows have none.

**Fix.** The page's root carries the rows' lines, and the constraints that name them. An import leaves out those that the layout has, and is refused if their figures differ, as a layout file's is.

**Test.** `a_drawing_carries_the_rows_and_what_names_them`.

**Cost.** About 300 bytes a row. Cells that are pasted into another drawing come without them.
