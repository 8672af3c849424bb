# What a part list may change

## The problem

An import wrote every cell that differed from the layout. A list spends a day in a spreadsheet, so "differs" has three causes: its user
changed the cell, a colleague changed the layout, or the spreadsheet changed the cell. Only the first should be written. With a tag tied to a
part number, even one person was enough: the first import changed both, and the second saw a stale tag cell and changed both back.

Telling them apart needs the state at the export.

| where that state could be | why not, or why |
|---|---|
| a time or version in the file, looked up in the history | Files imported with no cluster have no history, and history lacks computed values, such as the tag's. `loft release verify` also needs an export to be a function of the layout file, which has no times. |
| each attribute's priority | The same: a layout file has none, and a follower changes with no write of its own. |
| a second copy of each editable column | People would edit the wrong one, and the spreadsheet would mangle both alike, which hides the mangling. |
| a hash of each cell, in one more column | Chosen. It survives sorting and deleted rows, and needs nothing but the file. |

These were weighed and not built. A hash has 32 bits, so one edit in four thousand million is missed. The cost of hashes is that a clash cannot
show the value at the export. They cover the row's id, so a column that was sorted by itself gives clashes and not wrong writes.

Processor seconds for `loft import --into` at 250,000 shapes, in the dev profile, one run each at a load average near 85. About 8 of each are
for loading the layout file.

| | before | with hashes |
|---|---|---|
| the list's size, MB | 13.6 | 24.1 |
| a list of one row | 8.7 | 8.0 |
| the list as exported | 9.5 | 10.1 |
| every row edited | 10.6 | 16.3, with printing the table of changes |

The limit on a list went from 64 to 128 MiB, so that a million rows still fit.

A list with no hashes still cannot say which of two tied cells is the stale one. "The later one wins" would be stable, and wrong half the
time, so neither is written.

## Showing the changes first

Requiring `--yes` would have broken every script. So the command asks only at a terminal. Holding the plan while a person reads would let it
overwrite what happens meanwhile, and a server would have to keep it. Instead the file is planned again, and refused unless the hash of
its changes, old values included, is that of the preview. One mechanism serves the command, the API and the editor.

## Mangled cells and stray quotes

A hash says that `12-Oct` is not what was exported, but not who wrote it. The test is whether a spreadsheet would make the cell of the
layout's value: the same number, or the same parts of a date. Changes that no spreadsheet makes, such as `420` to `00420`, pass. The
forms come from knowledge of Excel, and were not produced by running it.

Two ditto marks are valid CSV: a quoted cell that holds the end of one row and the start of the next. I first refused any row with a
further line that starts with a shape's id. A test with the exported label `Outlet⏎V1,see` showed that this refused an edit to another
cell of that row. Now line breaks in cells that match their hash do not count.

## Related choices

- **Direction** is two text attributes and not a kind, so that a check valve is still a `valve` to everything else. It replaced making a
  square upright valve 0.002 mm taller. Which way an unturned stencil points is not in the file, so it counts as right: the sump pump of
  `pid_2.xml` points against its flow arrows.
- **Two pipes that end together** were each nearer to the other than to their vessel. Preferring the vessel would also tie a joint that only
  passes by, so the end must point at it. `pid_2.xml` goes from 128 constraints to 132.
- **A reused id** cannot be avoided by the import, since a layout forgets deleted shapes. Comparing by identity alone would list every undone
  deletion as removed and added, so two shapes with one id also count as one if all their values are equal.
