# A restore that was refused whole

**Found by** the model tester `t-name`, who was asked to break [the fix that leaves refused constraints out](a-constraint-that-was-taken-back.md).

| how it showed | cause | fix |
|---|---|---|
| A client froze for over 20 s on a loss with 20,000 refused constraints. | The whole edit was rehearsed again after each refusal. | One rehearsal goes on past refused definitions and checks. A second confirms the rest. |
| A refused check kept the shape away. | Only definitions were left out. | So are checks. |
| `later` was refused, as two of its ties clashed. | It was never tried, since its shapes are gone. | It is tried on free stand-ins. Only a cycle or a conflict counts. |
| A lost text kept the shape away, where a colleague had a number under that name. | The write had the bare name. | It comes back beside the other value, with `~text` or `~number`. |
| A constraint `t` whose id was taken became `t_2`, and the real `t_2` was left out. | The new id was free only in the layout. | It avoids the edit's own ids too. |

Stand-ins have no constraints, and a tie between two deleted shapes is in the `later` of both. So as one batch it could still be refused whole, and it is now a list of edits.
Replacing the colleague's value of the other type was my first plan, but their formulas would then have read the wrong one.

**Tests.** The last six in `crates/editor/tests/editing/restoring/remaking.rs`. `any_number_of_refused_ties_take_two_rehearsals` counts the rehearsals.
