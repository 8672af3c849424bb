# A slope that was unlocked

**Found by** a tester, with `bills-locked-slope-is-not-restated-once-unlocked`.

**How it showed.** A 0.4.0 slope whose heights were unlocked after the upgrade stretched its pipe from 4,000 mm to 6,000.

**Cause.** The arbiter tried again only when the old slopes or the freezes changed.

**Fix.** It also watches which of them have a free height.

**Test.** `a_stored_slope_whose_heights_are_both_locked_is_left_until_one_is_free` covers that list, and the script the arbiter's use of it. Only the tester's script was seen to fail before the fix.

**Cost.** While old slopes remain, each look reads the constraints twice.
