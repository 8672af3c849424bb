# A returning formula overwrote a later value

**Who found it.** A tester, with `solver-take-back-overwrites-a-later-value` and `solver-apply-overwrites-a-sisters-own-value`.

**How it showed.** `Q.bore := P.bore` came back, or came to a sister, and a bore of 80 became 50 with no question. With a lock, the question said "is left out", and the value changed all the same.

**The cause.** Values that were to stay were dropped if a constraint held them in the trial, which had the new constraint already. Nothing looked at them again.

**The fix.** Now [the judge](one-judge-for-plans.md) asks about every value that changes and is no aim, unless the same formula computes it before and after. A sister's own source is held as firmly as an aim, and a new constraint that would still change it is left out.

**The test.** `a_returning_formula_asks_before_it_overwrites_a_later_value` in `crates/activity/tests/take_back/colleagues.rs`, and `neither_a_formula_nor_a_deletion_takes_a_sisters_own_value_unasked` in `crates/difference/tests/releases.rs`.

I first meant to hold computed values too. A changed gap would then lose its old tie and not get the new one. So those follow, with a question that says so.
