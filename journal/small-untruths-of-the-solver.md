# Small untruths of the solver

**Found by** the model tester `solver`.

| how it showed | cause | fix |
|---|---|---|
| A refusal named a loop of seven where one of one existed. | Any loop within a group was preferred. | A shorter one through several groups is looked for, no deeper than that. This replaces a special case for bystanders. |
| An equation of exactly 65,536 bytes was refused. | Its template was measured again, and placeholders can be longer than ids. | A template may have twice as many. |

**Tests.** `a_refusal_names_a_short_loop_...` in `crates/layout/tests/unenforced.rs`, and `the_longest_equation_...` in `limits.rs`.

**Not fixed.** A linear equation carries a value exactly only up to 2^62 micrometres. Values are 64-bit, so some bound must exist, and the manual now states it.
What an export lost of such values is in [a number behind a null](a-number-behind-a-null.md).
