# A sealed stream that looked lost

| | |
|---|---|
| found by | The model tester `away` |
| how it showed | Edits that had been set aside were handed back though nothing was lost. One read an attribute that only a rejected formula had given. |
| cause | Their trial took any absent attribute for lost, and a rejected formula leaves nothing of its output. |
| fix | Inputs count as lost only if the cluster lacks something that the edits were made on. After the sync, the copy asks its server whether it does. |
| test | `one_that_reads_what_a_rejected_formula_gave_is_delivered_if_nothing_is_lost` |
| cost | A new pair of messages, `Has`, and one more round trip before such edits are taken up. |

My first fix compared the edits' vector with the copy's own. It passed the test and failed the tester's script: the cut-off site's servers had restarted, so their streams were sealed, and a
copy's vector leaves those out. Only a server has the table of seals.

The tester's script passes on real processes. If the cluster does lack something, any absent input still counts as lost, since nothing tells one that was lost from one that a rejected formula gave.
`…_is_delivered_if_only_something_else_is_lost` is expected to fail.
