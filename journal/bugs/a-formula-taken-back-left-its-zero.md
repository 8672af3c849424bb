# A formula that was taken back left its 0

**Found by.** A tester, with `follow-taking-back-a-formula-leaves-its-zero`.

**How it showed.** `V.deck := Tank.deck` gave V a deck of 0, which stayed after the take-back.

**Cause.** Removing the formula keeps the value. A plan counted every unwritten 0 as taken away, so it wrote nothing.

**Fix.** That counts only while a constraint or a check names the attribute.

**Test.** `taking_a_formula_back_takes_away_the_attribute_that_it_gave_though_that_is_0`. It was written with the fix: the script is what failed first.

**Cost.** One more write in such a plan.
