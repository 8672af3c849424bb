# Two shapes with one identity

**Found by** the simulator (seed 2000025068 of release 0.2.0), and explained by a reviewing model. [Both now get new identities](../an-identity-for-neither.md).

**How it shows.** A modified client sends two edits with one writer, time and start. What they make shares identities. The trailing copy renames one side, and a colleague's write, constraint or deletion
that meant it lands on the other. The seed's own symptom, an accepted constraint that nothing enforced, is gone: the simulator demands at rest that every constraint is enforced.

**One result is mended.** A constraint that landed on a shape of another kind could make an export that `loft check` refuses (seeds 2000402493 and 2910001550). Layouts dropped it only if
a term was missing. In `A.cx = A.right` the `x` cancels out, so a pipe took it. They now drop it for any position that it names, and it is rejected as `missing`. One that an earlier release stored still loads.
The test is `a_constraint_is_dropped_too_if_the_position_that_its_shape_lacks_cancels_out`.

**Why there is no fix in this format.**

1. Both sides get saved. An honest client must be able to send one edit to each of two sites that are cut off from each other, and neither can tell that from a fork.
2. A colleague who saw one side sends the very bytes that one who saw the other would: `a_write_to_either_of_two_shapes_with_one_identity_is_the_same_edit`. If that colleague was offline until
   both sides were everywhere, all that servers receive is the same too. So any rule is wrong in one of the two cases.

So either identities must differ from the start, for which a priority has 22 bits, or edits must say more than the identity.

| idea | why not |
|---|---|
| Derive the start from the contents, and refuse a wrong one | About 2,000 tries find two edits with one start. Folders from 0.1.0 and 0.2.0 hold edits with none or another, which must still be saved, and a modified client can pass for one. Honest clones already hash their starts. |
| Put more of the hash in the time or the writer | Ten bits of the time raise that to 65,000 tries, and a writer for each edit to about 200 million. Either takes minutes at most, and both cost honest clients. |
| Have a colleague's edit carry a hash of each shape's id and kind | The modified client gives both the same, with other values. A hash of the making edit would do, but no stored layout has it, and no stored edit carries it. |
| Go by the sides that the colleague's batch depends on | It has both, in the second case above. |
| Rename both sides | The colleague's saved edit would do nothing, which is a loss. |
| Refuse the second | Two sites that are cut off from each other must both save. |

Wider identities would do it, and change every stored format.

**What was built, and not kept.** The third idea, since it needs nothing new in a stored layout. An edit ended with an op for each shape that it named, with a hash of that shape's id and kind. Where the hash did not fit,
the trailing copy looked among the shapes of the same writer and time, and renamed the edit's target.

| case | result |
|---|---|
| The test below: `West` and `East`, and a write to either | right |
| Both sides call their box `A`, and differ in `y` | The write lands on the wrong one, as before. A modified client can always choose that, and two clones may pick the same next id |
| A deletion of the renamed side | wrong, since its author no longer had the shape to hash. That could be mended |
| One step of a drag | 81 bytes, where it was 59 |

So it makes the test pass and leaves the fault. A hash of all that the making edit held would close it for shapes that are made from now on. Every layout, snapshot and patch would have to keep that for each shape and constraint,
and verdicts would have to carry it too. Step 2 above still holds for any edit that 0.1.0 or 0.2.0 has stored.

**Test.** `a_colleagues_write_keeps_to_its_shape_when_a_modified_client_gives_two_one_identity`, which was expected to fail, and is replaced.
