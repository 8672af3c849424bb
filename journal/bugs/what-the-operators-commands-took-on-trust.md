# What the operator's commands took on trust

**Found by** models that read the code. Each lead was reproduced on real processes by its test.

| how it showed | cause | fix | test |
|---|---|---|---|
| `loft backup create` put a file in place of a link, so the disk that the link led to kept its old backup. A linked cluster file went the same way. | A rename replaces the name that it is given. | `loft-durable` follows links first, for every caller. | `a_backup_goes_where_a_link_leads`, `links_stay_links_…` |
| `loft status` said that all was well while a node was dead, if another answered at its address. | An answer did not say whose it was. | It does, and every survey compares that, including the one before a restart. | `a_dead_node_is_not_taken_for_…` |
| A backup was replaced by one from before a user's demotion, removal or new link. A restore would have given the access back. | Users were compared by name. | An account counts its changes, and a later backup must have as many. | `a_backup_is_not_replaced_by_one_that_lacks_a_change_to_a_user` |

**Cost.** An account and a status each have a new field, which is optional. Accounts from 0.2.0 start at no changes, and are compared by their revocations too.

**Checked as well.** `a_bad_backup_or_the_wrong_place_…` fails if an unreadable backup is replaced. That had not been tried.
