# A removed relation or bound came back

**Found by** a model tester. One person removed a row's equal pitch while another typed a pitch for it. Or one removed a bound while another added one. After the heal it was in force again, for good.

**Cause.** Making room replaced the relation's check, so the removal named one that had gone. And the new formula of the remaining bounds counted as the replacement of the removed check, which came back when that was rejected.

**Fix.** Making room replaces only the constraint, and a server removes a constraint whose relation has gone. No constraint replaces a relation's check, and a formula for bounds replaces only another. A rejected formula is left out of the inbox once its bounds push.

**Test.** `making_room_for_one_does_not_bring_back_another`, `a_removed_bound_stays_away_when_its_formula_is_rejected`.

**Cost.** An equation that could move three attributes now has a check from the start, even if it fits as it is. The stray constraint holds for up to 5 s after the edits meet, and is a problem meanwhile.
