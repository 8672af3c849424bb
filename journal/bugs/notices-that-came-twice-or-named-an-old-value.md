# Notices that came twice, or named an old value

| found by | how it showed | cause | fix |
|---|---|---|---|
| a model that was testing verdicts | While an edit was unsaved, each reload told its losses again. | Putting it on top of a snapshot found them afresh. | What has been reported is passed over there. |
| random edits by two real clients | `overwrote` named a value that its own author had replaced. | Only a writer's last word counts. When they had moved that too, it was dropped, and the word before took its place. | Both are dropped. |
| the same | It named one that its author had moved by way of a constraint which the winner had removed. | The move counted only within one group. | The group is asked only if the move's name could mean several writes. |

**Tests.** `a_loss_is_not_told_again_at_each_reload_while_its_edit_is_unsaved`, `a_value_that_its_own_author_had_replaced_is_not_lost` and `a_value_that_its_author_had_moved_by_a_constraint_that_is_gone_here_is_not_lost`.
