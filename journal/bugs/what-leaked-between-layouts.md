# What leaked between layouts

**Found by** testers, with `access-supplier-reads-every-users-name` and `access-sister-holds-values-the-release-does-not-show`. The comment was a known issue, and the sister's authors were found by reading.

| leak | cause | fix |
|---|---|---|
| Any user's name, by number | `writers/WRITER` read all the cluster's users | It names those with a role on the layout, and writers that have edited it |
| A part number beneath a computed one, in a sister | It began as the release's whole state | Each write and keep gets the value that shows. Rejections and hidden imports go |
| The first ship's authors, in the sister's history | Priorities name their writers | The register has the time of the last inherited edit, and those are by "Loft" |
| A deleted comment, in a release's snapshot | The stored file was served | The posts are cut from it as it is served. The file stays as it is |

Importing the release's export would have been the plainest sister. But `release apply` needs the shapes' identities, and the same shapes must lead. So priorities stay, and with them the times and numbers of writers.
All founders must come to one state, so the directory's record says which rule they use, and says so only at level 7.

**Tests.** `yard/secrets.rs`, all three of which failed before. `forgetting_changes_no_value_and_no_later_edit` edits 200 random layouts beside their sisters.

**Cost.** One copy of a release's snapshot for each download. Loading it to drop the posts was the first version, and would have made each opening wait for a turn and a solve.

**Left.** An administrator's backup has releases as they are stored.

## Sisters that 0.4.0 made

They kept those values. One edit that rewrites them looked simple, but a write has a rank as well as a value. The table is from reading the code.

| option | why not |
|---|---|
| One edit, dated now | It outranks every offline edit, and each follower that it writes becomes a source |
| One edit, dated just after the release | It outranks the keeps of later removals, which rank beside the inherited writes, so shapes would jump |
| An edit beside each inherited one | The same, among the writes of one import, which have one time |
| Only what a formula computes, whose write has no say in the plan | It would pass the test, and leave every follower of a two-way tie |
| Clear them when a backup is restored | It would pass the test too. A restore must keep the digest, and an upgrade in place would keep the values |
| An op that changes a write's value and not its priority | Chosen. See below |

An ordinary edit that writes whole groups, sources first, would keep the plan. But it beats offline work, and no write replaces a stale keep.

**The erratum** is a post that lists writes and keeps by priority, each with a new value. The first guess was that patches, joins and snapshots would each need state of their own for it. A post travels in all three already,
so it took two calls: when the post arrives, and after a merge. Nothing may end one, or a copy that came by patch would never hear of it. Two can list one write, so each applies the later ones again. Only a node may make one, since it changes values with no history.
Settlement needed nothing: its replay runs on a clone, and any keep that differs goes out as a correction.

**Which writes.** The second wrong guess was that 0.4.0 did not note where the inheritance ends. A sister's history begins there, and backups carry that. Once the history has forgotten more, the time is later, and some of the sister's own hidden writes go too.
The state cannot tell a write that the release hid from one that the sister's own work has displaced, so both are rewritten. The cost: an offline removal of a tie, from before the write that displaced it, leaves the shape where everybody has seen it, and not where the release had it.
While a definition awaits its verdict nothing is listed, since a rejection must show the old write again.

**Which layouts.** The directory drops a layout's source once it is placed. But a sister's seed stands for one batch, and its register has neither a later sister's time nor a restore's mark.
A layout that 0.4.0 restored beside others, from a backup with at most one part of history, looks the same. If its history has forgotten anything it gets an erratum too, which changes only its digest. A restored sister could not be told, and had a command.

The command went when the question was turned round: which layouts are known to be no such sister? One that began with nothing has no seed, and its backup says so. One whose history reaches back to its beginning inherited nothing. Each gets a mark, which backups carry, so that later forgetting does not count.
Any other gets the erratum once. That still takes in a layout which an earlier release restored, and whose history has since forgotten something: what a history keeps of forgotten edits is just what a sister's begins with.

**Tests.** `layout/tests/unshown.rs` merges two sites' errata and a third's edits in any order, by edit, patch and snapshot, and edits a rewritten layout beside its original. `yard/secrets.rs` and the stored sample run real servers.
