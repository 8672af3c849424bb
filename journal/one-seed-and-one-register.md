# One seed, and one register

## The problem

[Founders that ran two releases](bugs/founders-worked-out-different-seeds.md) began with different registers under one id. Three things were needed: founders that start from the same bytes, a way to see that they have not, and a way back for clusters that have split.

## The same bytes

Only the chosen options were built, so the others have reasons and no numbers.

| option | outcome |
|---|---|
| Hash all of the seed into its id, and nothing else | Safe, but two programs then never mix, so every restore in an upgrade hangs as the sister did. It is right for `loft restore`, where no founder can ask another |
| Refuse restores and sisters until the upgrade is over | A server of 0.6.0 takes the request anyway, and a machine can be restarted in between. A yard that tries a release for a week could not restore |
| New founders start empty, and copy from the old | Empty servers count for no seed, so it fails where the old are a minority |
| The command or the directory's server makes the seed | It would send two more layouts over every line each time, though founders nearly always agree |
| **Each works out its own and offers its checksum. The first stands, and whoever differs fetches that** | Chosen for level 9. Nothing is sent if the programs agree, and no one founder is needed |
| **Make exactly what 0.6.0 makes** | Chosen for level 8, since 0.6.0 can neither give nor take a seed. A test compares with bytes that 0.6.0 wrote. It covers one layout, so the digests remain the net under it |

The way is fixed in the layout's record when it is asked for. Otherwise a raise in the middle would part the founders. The choice is never made again, so no folder ever has to be thrown away.
A seed names its maker's level. So the fetch runs in every upgrade, and in the test, and not only on the day that it is needed.

## Comparing

A register changes seldom, and rulings come many times a second. So each server gives the span of rulings over which its digest has held, and two spans that meet must have one digest. The register's own version cannot serve, since that is what differs.

## Repairing

| option | outcome |
|---|---|
| Empty the smaller side's folders | Loses its releases, and brings back the users that only it had removed |
| Ordinary changes, one for each side | Needs no new level. But one meant for a side can pass on the other by chance, and evening out the versions takes a change for each that they differ by |
| Lock the register, merge, unlock | A lock that outlives its holder stops the replacement of servers |
| **A change that names the sides by their digests, and ignores versions** | Chosen. It overwrites nothing unseen, two at once do no harm, and a side that was away is repaired later |

There is no common ancestor to merge from, so a grant cannot be told from a withdrawal. Rights go by the lower side, and releases are all kept. The raise of the level is itself a compare-and-set, and can take effect on one side only, so the raise repairs at once.

## Can rosters differ?

Yes, but only if each side begins a change within the time that a roster takes to go round. Servers pass rosters to each other apart from the register, so the first to be seen wins otherwise. `rosters_differ_only_if_both_sides_begin_a_change_at_once` shows both cases.
Two rosters that put different servers in one seat never merge, and each side then counts its own majorities. A loss of edits by that is possible on paper, and was not produced. The status compares rosters now, and no new cluster can split.
The usual case had a fault too: a request at the side that had missed a change was built on the old roster, reported as made, and ignored. It is now built on the one in force.
