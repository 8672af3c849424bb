# An old program did not know a bound that had a key

**Found by** a model tester. A 0.6.0 client at level 9 removed only a bound's formula, which a repair put back. A 0.6.0 server swept away the formulas of a restored backup of level 9.

**Cause.** The key came after the check's marks, where 0.6.0 expects the rule to end.

**Fix.** It stands among the marks, where 0.6.0 passes over it. That still does not pair a keyed equation with its constraint.

**Test.** `a_bounds_key_is_among_its_marks`.
