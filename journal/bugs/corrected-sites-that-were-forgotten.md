# Corrected sites that were forgotten

**Found by.** A tester, with `operator-corrected-layout-sites-is-forgotten`.

**How it showed.** `layout sites hull a,b`, corrected at once to `a,b,c`, ended at a and b.

**Cause.** The roster met the second wish, so that was dropped. The step for the first was still on its way.

**Fix.** A step names its roster's version. A wish that replaces another is kept until that version has passed, and is then asked for again.

**Test.** `sites_that_correct_others_hold_though_a_step_towards_those_shows_late`.

**Cost.** The site is closed and then opened again. If no step was on its way, and the layout's very next change is of its sites by `loft cluster`, the planner takes that back.

**Rejected.** Keeping the wish while the planner remembers its step: a request can outlive that memory, and the planner. Keeping the wish itself: the metrics would show the layout as being placed for good.
