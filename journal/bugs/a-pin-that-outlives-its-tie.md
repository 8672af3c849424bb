# A pin that outlives its tie

**Found by** a tester, with `solver-freeze-holds-a-shape-whose-tie-is-gone`. An input of a frozen shape stayed held after their tie was removed, so its writes were refused until the thaw.

**The cause.** A freeze's pins are fixed when it is made.

**The fix.** At level 7, a **loosening** ends the pins from which no constraints lead to the freeze's shapes. It is a part of the freeze, like a mending, but has no shapes. So snapshots, patches, replays and thaws carry
it already. The edit that removes the tie brings it, and it takes effect at once, offline too. If the remover had not heard of the freeze, the arbiter's node makes it within 5 s.
The arbiter rejects it if the freeze is not sound without those pins, as when a tie has come back. Nothing is loosened while a shape is missing, since its mending needs the inputs.

| option, not built | why not |
|---|---|
| a pin counts only while it leads to a frozen shape | When it lapses, the value springs to whatever was written unheard beneath it. It also changes the result of old edits |
| no verdict | A void removal, or a mending, can bring the tie back to an input that is no longer pinned |
| it always writes the values, as a thaw does | A second, offline removal of the tie would put back a shape that had been moved since. It writes only if something else would show |
| the first write to the input brings it | Every reader of holds, in the editor too, would have to ask whether a pin is loose |

**Tests.** `an_input_of_a_frozen_shape_is_free_once_its_tie_is_gone`, which had been expected to fail with "A.x is tied to the freeze aft", and the three after it. `so_do_loosenings_and_no_freeze_is_the_worse_for_them` runs seeded orders, patches and cuts.
Its seed 45 parted two copies in my first version: a thaw left out the pins of a loosening that it had not seen, on the copies that had that first.

**Cost.** Where a freeze has inputs, the author of a removal walks all that those can move, and so does the arbiter's node every 5 s. That is not timed. A thaw that had not heard of a loosening is rejected, and must be made again.

**What stays.** On a branch, the input is held until the removal is published.
