# A first value fixed the type

[One name, one value](../one-name-one-value.md) has since replaced this.

**Found by** a tester, in Chromium.

**How it showed.** A material typed as `316` could never be `316L`, or be emptied. One such shape refused a whole bulk edit.

**Cause.** A number and a text of one name are two attributes, and a write went to the one that showed.

**Fix, in part.** Emptying a box takes its attribute away, unless a constraint or check names it. A write of the other type is still refused. A form says why, and a part list names the cell.
Neither rounds a code to make it fit.

**Tried, and taken out.** A `set` of the other type took the old attribute away and wrote the new. Everything else took those for two unrelated writes, and a tester showed wrong values with no warning:

| script | what happened |
|---|---|
| `forms-restore-writes-a-zero-nobody-typed` | A removal that lost was listed as a lost 0, and restored as 0 |
| `forms-older-number-hides-a-newer-text` | An earlier 304 showed over a later `304L`, and nobody was told |
| `forms-restored-value-goes-beside-the-attribute` | A lost value was restored to `steel~text` |
| `forms-activity-misreads-a-change-of-type` | `316L` to 304 was listed as an emptying, and could not be taken back |
| `forms-part-list-turns-decimal-commas-into-text` | `4,50` replaced a number with a text that queries missed |

A real fix needs one attribute that can hold either type. Emptying a box and adding the name again still makes two.

**Test.** `a_number_refuses_a_code_and_can_be_emptied_and_that_is_undone`, `a_number_with_trailing_zeros_replaces_a_number`. `a_number_can_become_a_code` is expected to fail.

**Cost.** A further number that is typed with more than three decimals is refused, where it was rounded, unless it ends in `mm`.
