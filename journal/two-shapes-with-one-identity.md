# Two shapes with one identity

**Found by** the simulator (seed 2000025068 of release 0.2.0), and explained by a reviewing model. **Still open.**

**How it shows.** A modified client sends two edits with one writer, time and start. What they make shares identities. The trailing copy renames one side, and a colleague's write, constraint or deletion
that meant it lands on the other. The seed's own symptom, an accepted constraint that nothing enforced, is gone: the simulator demands at rest that every constraint is enforced.

A constraint that lands on a shape of another kind can also make an export that `loft check` refuses, as in seed 2000402493.

**Why there is no fix in this format.** The colleague's edit holds only the identity, so no server can tell which shape was meant. The identities must differ from the start, and a priority has 22 bits for that.

| idea | why not |
|---|---|
| Derive the start from the contents, and refuse a wrong one | About 2,000 tries find two edits with one start. Folders from 0.1.0 and 0.2.0 hold edits with none or another, which must still be saved, and a modified client can pass for one. Honest clones already hash their starts. |
| Rename both sides | The colleague's saved edit would do nothing, which is a loss. |
| Refuse the second | Two sites that are cut off from each other must both save. |

Wider identities would do it, and change every stored format.

**Test.** `a_colleagues_write_keeps_to_its_shape_when_a_modified_client_gives_two_one_identity`, which is expected to fail.
