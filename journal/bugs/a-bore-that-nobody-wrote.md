# A take-back invented a bore

**Who found it.** A tester, with `solver-take-back-invents-a-bore`.

**How it showed.** A bore that had been 50, 65 and 100 became 85, unasked.

**The cause.** Every number went back by a distance unless somebody had "placed" it. A take-back of an older change, or a return after a deletion, did not count as placing.

**The fix.** Only positions and sizes go by distance. Any other value gets its old one if it is as the change left it, and otherwise stays, with a question. One that is computed follows its sources.

**The test.** `a_bore_is_no_sum_of_distances` in `crates/activity/tests/take_back/colleagues.rs`.

**Found on the way.** The seeded test of the last change then failed. A gesture that wrote a label and then tied it was thought to have left the written text. That had been hidden by a false question, on which the test moves on.
