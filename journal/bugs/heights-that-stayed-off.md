# Heights that stayed off in a new layout

**Found by.** Three model testers, on real processes. Repeating their cases found two more triggers.

**How it showed.** Pipes of 5,000 mm were listed at 3,000, with no problem, in layouts that had never used `z` for anything else.

| trigger | cause | fix |
|---|---|---|
| the first height or `spec` came from a formula or a lock | Binding a formula gives the shape the attribute. The draft looked for older uses only at its first op, and found that one | A draft looks once, before it does anything |
| a formula computed one height from another | The same: the second height was refused as unknown | It goes by that first look |
| the first height shared an edit with a freeze, or with any shape that came back | Any such edit counted as "bringing back" an old use | Only a mending does, or a returning shape that itself had the attribute |
| it was drawn before the first election | Until a level was noted, nodes took it to be 7, which could not turn heights on | The lowest level spoken is 8, and the gates of level 7 are gone |
| `turn_on` was saved `unseen` before a backup, or was handed back | Three matches on ops ended in a wildcard | They name every op. `attendant_op!` lists those that no request asks for |

**Options.** Turning both on in a layout's very first edit would need no look at all. But a layout with one box would then refuse a file in which they did not count, every digest would change, and bills would gain rows. A stored mark for "off" would be cleanest, but layouts from before 0.6.0 have none, and cannot be told from those that this bug left off. So those stay off until `loft turn-on`, and the changelog says how to find them.

**A wrong guess.** A branch gives its new shapes origins, so publishing looked like a fifth trigger. Those origins are of no writer that the layout has seen, and it worked.

**Tests.** `they_count_however_the_first_comes`, `a_shape_that_returns_has_heights_that_count_only_if_it_had_none` and `heights_that_were_turned_on_count`.

**Cost.** Eight look-ups at each end of a draft, in a layout where neither counts yet.
