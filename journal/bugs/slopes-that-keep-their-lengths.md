# Slopes that keep their lengths

A tester found it, with `solver-sloped-run-changes-its-length`: lowering one end of two sloped pipes by 5 mm made one of them 5 m longer. It was [known](a-slope-that-changed-its-length.md) that two people's heights could do the same.

By default a slope could adjust all four of its positions. Authors steadied each slope once, oldest first, so a later one could push the change into an earlier one.

| option | outcome |
|---|---|
| Steady until nothing slips | Not tried. It would pass the script, and leave the case of two people |
| Change the default where a stored equation is compiled | Not tried. Old edits would solve differently, and releases would change their digests |
| The author writes the list of heights into the definition | Chosen. No format changes, and 0.4.0 reads it |

Stored slopes are removed and defined again by one edit, which the arbiter makes once the cluster is at level 7. Each is tried first, and is left alone if anything would move or the edit is refused:
that is so if it is frozen, or both its heights are locked. A tester saw a thawed one still stretch, so the arbiter tries again within a second of each thaw. A slope with no list is an old one, so nothing needs to record that this has been done.

It costs a script that set both heights to get a length: that must now list the `x`s. Somebody who removes an old slope while offline across the upgrade finds it there again. Steadying stays, for slopes that list their `x`s.

The tests are in `crates/authoring/tests/slopes.rs`, and `crates/loft/tests/cluster/slopes.rs` restores a backup that 0.4.0 wrote.
