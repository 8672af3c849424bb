# Notices at a reopening

**Found by** the model tester `t-told`, who compared a copy that stays open with one that ends and opens again. The first three start with `B.x = A.x + 50`.

| how it showed | cause | fix | test |
|---|---|---|---|
| Bob sets `A.x` and then `B.x`, unaware of the constraint. His next run loses `A.x`, and says nothing. | An edit that is put on a snapshot gave up every own value that it moved. | It gives up only those that it names. One that defines something gives up all, as before: it may only have tied them. | `a_value_that_an_own_edit_moves_by_an_unseen_constraint_is_lost_in_the_next_run_too` |
| Bob's edit comes from his folder, and a correction then moves Ann's value. He is not told. | Only writes from the feed or a patch were judged again at a ruling. | So are the newest 1,000 unseen ones in a snapshot. | `a_winner_whose_edit_comes_from_the_journal_hears_of_what_a_correction_moves` |
| Bob's next run says that he overwrote a value which Ann had moved herself. | The list of casualties takes no solving, and so has that write. | A winner passes over one that an edit has named as moved. | `a_value_that_its_author_had_moved_is_not_lost_at_a_reload_or_the_next_opening` |
| No run prints `missing` for a tie whose loss an earlier run had told. | A told loss counted as a told rejection. | Only the list of told rejections counts. | `a_rejection_is_told_to_the_next_run_though_the_loss_of_its_definition_was_told` |
| [The winner who reopened twice](a-winner-who-reopened-twice.md) is not told after five runs. | The four newest tables were kept, and hers was the oldest. | Those of copies that made an awaited write go first. | `a_winner_who_edits_at_a_site_that_lacks_her_work_and_reopens_hears_what_it_moved` |

**Wrong guesses.** I first looked only at values that a keep holds, but the moved one has no keep until the correction. The third test passed without its fix, since the transcripts' snapshots had no list of casualties. They can have it now.

**Cost.** An opening with a keepsake, and a reload after an own edit, take one more pass over the attributes. A name stands for every eighth write of a large edit, so a winner who was away can miss one whose namesake was changed knowingly.
Edits from 0.2.0 do not name their writer's own values. One that waits in a folder during the upgrade can have a value that it moved knowingly called lost, once.

**Two leads came to nothing.** A notice does not repeat at each reload while a deletion is unsaved, with or without that list: `a_loss_is_not_told_again_at_each_reload_while_its_edit_is_unsaved`.
And by reading, a kill cannot lose an `unconfirmed` line that waits behind `applied`: its edit stays in the journal until that later one is saved, and that is sent only once it is stored.
