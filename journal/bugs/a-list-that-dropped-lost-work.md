# A list that dropped lost work

| | |
|---|---|
| found by | The model testers `together` and `tabs` |
| how it showed | Entries vanished at a second conflict on the same shape, when two tabs added at once, and when the browser was killed. After two drags of one chain, the winner was told that she had lost. |
| cause | The list took every loss on one shape for a step of one drag. It was one `localStorage` value, which has no transactions and is written late. |
| fix | The editor holds numeric losses until its own drag has ended, and drops those whose author has written the attribute again. The list only adds, and is changed in flushed IndexedDB transactions. |
| test | `of_two_who_drag_one_chain_only_the_one_who_ends_first_has_lost`, and "a second conflict on a shape" in `losses.test.ts` |
| cost | During a drag, such a notice comes half a second after the drop. |
