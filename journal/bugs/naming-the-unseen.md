# Edits that name what their author cannot have seen

**Problem.** An op on a shape that a copy lacks does nothing, since the shape may have been deleted. If the shape is instead
still on its way, the op takes effect on copies that get the shape first, and not on the others. An honest client never does
this. `crates/layout/tests/unseen.rs` shows different digests for a write, a deletion, a removal and a definition.
Decoding refused names from an edit's future, but a concurrent edit can have an earlier time.

**Options.** A layout cannot mend it alone: it would have to hold the op until the shape came, which may be never, and keep
such ops in snapshots. Running each edit against the server's layout first would put the solver's thread on the path of
every edit. Chosen: a batch already depends on all that its server shows, so it is enough that the server has what the edit
names. An identity holds its writer and time, and a writer's times rise, so the check is one lookup for each writer named.
Nodes keep 8 more bytes a writer.

A server does not repeat the check for a relay. A refusal closes the connection, and a relay's carries everybody's edits.

**Not closed.** Reading the code for this showed a wider hole. A modified client can send two different edits under one
writer and number to two servers, and each copy keeps whichever comes first. Closing it needs an order between the two, or a
way to take an applied edit back, and the design has neither. A definition or keep can also name a further attribute that
only a concurrent edit adds. An attribute has no identity of its own, so the server cannot see that. Both were found by
reading, and not reproduced.

## Further attributes

Both holes were later reproduced on simulated servers. The first has [its own entry](../forks.md). For the second, a definition that
arrived before the write ended as `missing`, and one that arrived after it was enforced.

| option | why not |
|---|---|
| The server checks the attribute against its live layout | `w` is a further attribute of a pipe, so nearly every definition would wait for the solver's thread. |
| A definition writes what it names | That makes the attribute a source, and changes what moves for honest authors. |
| Naming an attribute adds it, with the weakest priority | Two such attributes in one sum tie, and the tie would fall to the order in memory. A priority has no spare bit, and 75 bits of hash can be made to collide. |
| The same, but every constraint on it waits until it is written (chosen) | The weakest priority then never takes part in a plan. |

The first sketch left such an attribute in place for good. That does not commute: if another of the definition's shapes is
deleted first, the attribute is never added. So it exists only while a constraint names it or it has a keep slot, and a patch
does not list it. The seeded convergence test now has a modified client. It costs honest edits one test of an empty set.
