# Small untruths of the solver

**Found by** the model tester `solver`.

| how it showed | cause | fix |
|---|---|---|
| A refusal named a loop of seven where one of one existed. | Any loop within a group was preferred. | A shorter one through several groups is looked for, no deeper than that. This replaces a special case for bystanders. |
| An equation of exactly 65,536 bytes was refused. | Its template was measured again, and placeholders can be longer than ids. | A template may have twice as many. |

**Tests.** `a_refusal_names_a_short_loop_...` in `crates/layout/tests/unenforced.rs`, and `the_longest_equation_...` in `limits.rs`.

**Not fixed.** A linear equation carries a value exactly only up to 2^62 micrometres, as the manual now states. The tester's script still shows that: with `B.x = 10000000 * A.x` and
`C.x = B.x / 10000000`, and `A.x` at 500 km, `B.x` is 5 × 10^18 micrometres, so `C.x` is `null` on every copy. It is never a wrong number, and is on the problem list.

- **No width removes the bound.** Each further link multiplies again, so a chain of n links needs 23n bits. Three more links pass 128.
- **Numbers of any size would take the square of the chain's length** in memory: 14 GB for 100,000 links, which are one legal edit. Every copy must hold that, so a bound is needed there too.
- **Moving it would change what is released.** A stored layout's `null` would become a number, so its digest would change, and a release's digest is promised never to.

What an export lost of such values is in [a number behind a null](a-number-behind-a-null.md).
