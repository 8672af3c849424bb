# A second table with a title

**Found by** a tester, with `bills-titled-second-table-is-still-misread`.

**How it showed.** Under a title, or with no empty line, a second table headed `Tag,Material` wrote a steel as a part number.

**Cause.** A heading of ids started a table only right after an empty line, since a shape may be called `Tag`.

**Fix.** It also starts one wherever the layout has no shape of that name. Where it has, the row is still read as that shape's.

**Test.** Two more cases in `a_list_that_cannot_be_trusted_changes_nothing_and_says_why`. Only the tester's script was seen to fail before the fix.

**Cost.** A typed row for a deleted shape called `Tag` or `Item` refuses the list.

## Headings that mean nothing to Loft

`Line,Coating` still passed for the row of a missing shape, and a coating became a part number. Each fix so far had recognised more headings, so the next unknown word got through.

| option | verdict |
|---|---|
| Refuse a list with any unknown id | A shape that was deleted since the list was typed is ordinary |
| Hold back every row after one that names no shape | Safe, but one deleted valve in line 3 turns a thousand rows into offers |
| **The same, unless that row has a digit in its id and follows no empty row** | Chosen. Tags have digits and headings do not. It does not depend on knowing the words |

It misses headings with a digit over the ids, with no empty row above them. Rows with an export's stamp are never held, since they say which table they are from.

The opposite fault was mended with it: a bore was parsed before its row's shape was known, so a dash in a pump's row refused the list. Only a pipe's cell can now do that.
