# Comparing results, and not causes

A freeze and a comparison each asked a list of what could change a spool or a cut. Three rounds added to those lists, and a model tester found each short again.

## Spools

| option | |
|---|---|
| Add the side of the plane for every point | It mends the roll, and still pairs points by their order. That follows the pipes' ages and directions, so a pipe that is drawn the other way scraps a good spool |
| The best fit by least squares | It needs the pairs first, and floats |
| **Frames through three anchors** | The old spool's anchors are its three best spread points, so no rounding is magnified. Each triple of the new one with the same distances gives a frame, and every point must then meet one with its mark. A frame is never mirrored |

Symmetry comes free: a straight spool with a check valve in its very middle serves when the valve is reversed, since it can be turned end for end.

An end that takes a turn of up to 3° in its field weld is cut askew, and its points do not show which way. It gets one more, 50 mm along its neighbour.

## Freezes

| where the cuts are kept | |
|---|---|
| Hidden attributes of the pipes | Two freezes of one pipe need one each, and 0.6.0 would show them |
| A post | A release is stored without posts, and its problems must be the layout's. Any editor may end one |
| A new op and a new field | Every stored form of a freeze changes, and a 0.6.0 tab stops at the first |
| **The end of the blueprint** | Edits, snapshots, patches and backups carry it already, compressed. 0.6.0 reads no further than the last kind, and hashes the same bytes |

Each pipe has its pieces' lengths, for the message, and a digest of all that lies along it. Spools are left out: they depend on the whole welded line, and the search for problems goes pipe by pipe.

An older freeze gets its cuts from a loosening that ends no pin, which a thaw already takes along. The arbiter's server makes it. 0.6.0's list of causes stays only to carry over what it had listed, and for its releases.

**Freezing again** ended a recut in 0.6.0, and still does, if the owner freezes all the pipes of the first freeze. But a freeze takes in the pipes that share a fitting with its own, so the next block's can have all of them by accident. The first guess was to leave out the pipes that are recut. Seed 238 had the recut pipe in the next block's own query, and the rest was taken in. Now no pipe of a freeze with a recut is taken in unasked.

## Old releases

A release must keep its papers, and a part's digest covers the shapes that its file names, which follow from the cutting. The first fix for a pipe on a frozen flange named one more, and so would have made such a release of 0.6.0 unreadable. And servers compare their counts of problems, so one more `recut` would have refused a release in the middle of an upgrade.

So a layout can be read as in 0.6.0. A release's record says whether it is, and so is every point below level 9. An older freeze takes its cuts by those rules too, so a cut that the new rules correct is a `recut`.

## Names

| ties go by | |
|---|---|
| **Origin** | It is 0.6.0's order for every shape that never came back. A file has no origins, so its lines are in that order, and a part's context says where it goes among them. A pipe that a script makes again has a new one |
| The id, letter by letter | `P10` comes before `P2`, and a branch `B1` before its header `H`, so most spools would be renamed |
| The first number in the id, and then the id | Tried, and undone. The guess was that it is nearly the order of drawing. A model tester drew `P3` first. The upgrade then moved a frozen block's field weld, so one name meant 2,422 mm in place of 5,076, and gave a shared elbow to the other block, with no problem. An old release's file gave other spools than the release |

| a later spool of a pipe counts | |
|---|---|
| Spools along the pipe | Some old names would mean other spools, and a branch that splits one renames the rest |
| From its distance | A longer first piece renames all |
| **From the last branch or placed field weld, unless it has a piece that counts from a start or a fitting** | An old name is kept only where it means the same piece |

## A part's file

| option | |
|---|---|
| A digest of each pipe's cutting | It gives `#error` in place of a wrong length, and no paper |
| Each border pipe's stretches | A second way to make a cutting, and spools' names still depend on what is beyond |
| All that is welded to the part | Often a whole system, whose every edit would change the digest |
| **Rings of neighbours, until the file reads back to the same papers** | No list of causes. The rings double, so there are few trials |

The context is in `lacks` lines, so a script that knows the kinds of line still does. A pipe with no specification keeps its stretches, and most such files keep their bytes.
