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

**Left.** A sister that was made before level 7 keeps what it got. An administrator's backup has releases as they are stored.

**Left.** A sister that 0.4.0 made still has those values. One edit that rewrites them looked simple. Dated now, it outranks every offline edit. Dated just after the release, it outranks the keeps of later removals, which rank beside the inherited writes, so shapes would jump. It needs an op that changes a write's value and not its priority.
