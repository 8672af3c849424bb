# A mirror that rounded the wrong way

A tester found it in a browser: a mirror changed the span of 30 boxes of odd sizes, tied by their centres, from 3000.015 to 2999.986 mm. It was known that fittings which touched could overlap by 0.001 mm.

Half a micrometre rounds so that the left side of an equation is the greater. The mirror image needs the smaller, so each such tie was one out.

Refusing had been [tried](../turning.md). Changing the solver's rule would change stored layouts. Now the editor finds, by trying checks, which ties have rounded a half, and restates only those:
a two-way tie has its sides swapped, a formula gets `- 0.001`, and a fitting's offset takes the micrometre. Each undoes itself in a second mirror.

It costs a turn one more rehearsal. A fitting or a branch on a slope can still land 0.001 mm to the side of its mirror image, since its formula has no offset. That does not add up along a pipe.

The tests are `a_mirror_keeps_every_distance_where_ties_round_a_half` and the next, in `crates/editor/tests/editing/turning.rs`. The seeded test there no longer excuses a problem of 0.001 mm.
