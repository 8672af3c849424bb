# "Take back anyway" did more than it had shown

**Who found it.** A tester, in the browser.

**How it showed.** A colleague typed a second value while the preview was open, and it was moved too, unasked. Shapes that were dragged back by hand meanwhile went as far again.

**The cause.** Consent was a boolean. The page compared only counts and kinds of question, and `--yes` compared nothing.

**The fix.** Each answer has a `result`: a hash of every value before and after, the ties, and the questions. `yes=RESULT` gives the edit only while that is the same, or has merely lost all its questions. The editor always sends it. The command line prints it.

**The test.** `consent_to_one_result_is_no_consent_to_another` in `crates/loft/tests/cluster/past/plans.rs`, and "a take-back that would no longer do what it showed is shown again" in `web/tests/take-back.test.ts`.

**Cost.** [The first design](../taking-back.md) loosened this on purpose: while colleagues keep moving the very shapes of a plan, it is shown again and again. A hash of the places alone would get through, and would miss the shapes that were dragged back. A bare `--yes` still accepts any result, since scripts rely on it.
