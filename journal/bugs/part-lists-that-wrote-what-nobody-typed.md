# Part lists that wrote what nobody typed

**Found by** the model testers `files` and `papers`. Each case exited with 0.

| how it showed | cause | fix |
|---|---|---|
| With `P2.bore = P1.bore / 2`, a list of 100 and 60 was reported as written, and P1 was 120. 100 and 50 were left out. | Tied bores were taken to agree if they changed by the same amount. | The changes are tried on a clone of the layout. A cell that does not hold afterwards, or a bore of 0 or less, is traced upstream to the cells to blame. |
| `V1,Valve, gate,` gave the part "gate". | Empty cells past the headings were allowed. | Any row longer than the headings is refused. |
| A second table's columns were read in the first's order. | Only a repeat of the same headings was looked for. | Other headings are refused. |
| With `--overwrite`, 420 replaced a colleague's value where the export had 00420. | A mangled cell was known by the layout's value, which had changed. The stamp has only a hash. | Forms that the cell could have come from are hashed. Dates and day numbers have too many, and never overwrite. |
| The id 1.10, saved as 1.1, wrote to another shape. | A stamp that fitted nothing counted as a clash. | Such a row is left out. |
| `#NAVN?`, `10:00 AM`, and the bores 46467 and 1143 were written. | Lists of cases. | Errors are known by their form. The others are added. |
| `PN` 16 replaced a part number, and a tabbed 1.200 became 1.2 mm. | Guesses. | `PN` is not read. The decimal mark is decided from the whole list. |

**What I weighed.** Allowing a trailing separator when every row has one is wrong: `P1,60,3,` and `P2,88,9,` is such a list, shifted throughout.

**Tests.** `crates/exchange/tests/files/lists.rs`. **Cost.** A list that changes a shape with constraints clones the layout, usually once. Lists with a bare `PN`, or a separator too many, need mending.
