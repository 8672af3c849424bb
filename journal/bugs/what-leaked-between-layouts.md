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

## Sisters that 0.4.0 made

They still have those values. One edit that rewrites them looked simple, but a write has a rank as well as a value. All of this is from reading the code.

| option | why not |
|---|---|
| One edit, dated now | It outranks every offline edit, and each follower that it writes becomes a source |
| One edit, dated just after the release | It outranks the keeps of later removals, which rank beside the inherited writes, so shapes would jump |
| An edit beside each inherited one | The same, among the writes of one import, which have one time |
| Only what a formula computes, whose write has no say in the plan | It would pass the test, and leave every follower of a two-way tie |
| Clear them when a backup is restored | It would pass the test too. A restore must keep the digest, and an upgrade in place would keep the values |
| An op that changes a write's value and not its priority | Sound, for some sisters. See below |

That op needs two things.

**Which writes, and what values.** A follower's write is not dead: it shows again if an offline edit turns out to have removed its tie before the write that displaced it. So a write that showed in the release, and that the sister's own work has displaced, must stay.
The sister's state cannot tell that from one that the release hid, and 0.4.0 did not note where the inheritance ends. Only the release can say. So for a sister whose release is gone, or that was restored into another cluster, as the test's is, no exact fix exists.

**A way to travel.** A patch carries the writes whose priorities are news, and a merge keeps its own at equal priority. So a patched copy would differ for good. Patches, joins, snapshots, the past and the history's base would each need the rewriting as state of its own.

For a sister whose release remains, that is a fix, and a large one. It was not built. It would not reach the sister's releases and backups, which never change, or anybody who has had a copy.

**The way out** keeps the shapes' identities, which an import does not: release the sister, and make a layout from that. By hand, the test's sample then showed the same values, and its backup no longer had the hidden text.
