# Rejections that a backup left out

**Found by** the model tester `break`, who was asked to break [the fix for repeated imports](a-repeat-that-hid-a-rejection.md). The other two rows came from reading the code.

**Cause.** The API took the want of a rejection for an acceptance, in three places where the record can be missing.

| how it showed | fix | test |
|---|---|---|
| After a restore, a repeated import said `"rejected":[]`. A backup holds the trailing copy, which keeps no rejections. | It takes the live layout's, for the edits that it has. | `a_restored_cluster_has_the_rejections_that_a_repeated_import_lists` |
| The same after 30 days, when the layout has forgotten them. | An import's record counts its definitions, and the repeat says how many are gone with no known cause. | `a_repeat_says_so_if_a_rejection_of_the_first_try_may_have_been_forgotten` |
| A resent draft's definition was `accepted` if a twin of its writer had had the rejection. That takes a modified client. | As [at a copy](verdicts-at-a-copy-during-a-fork.md), it takes a sync, and is `unknown` if the writer has forked. | `a_definition_that_is_gone_is_not_accepted_if_its_writer_has_forked` |

**My wrong guess** was that a writer's next draft lets its rejections be forgotten. Drafts never do, and `a_rejection_outlasts_the_later_drafts_of_its_writer` now holds them to it.

**Cost.** A resent draft waits for every site if one of its definitions has been removed and its writer has been used again. An import's record is a byte or two longer.

**Not covered.** A modified client of the same user can go on under a draft's writer without forking, and say that it has had the rejection.
`nor_if_a_modified_client_has_gone_on_under_its_writer` is expected to fail. The layout is then the same as after an acceptance and a removal. Calling both `unknown` would wrong honest callers.
Marking drafts' writers, so that servers keep their rejections, would take random bits from them and make forks likelier.
