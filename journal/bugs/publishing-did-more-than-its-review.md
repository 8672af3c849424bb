# Publishing did more than its review

**Found by** a tester, in Chromium.

**How it showed.** The review said "2 shapes, no new problem". A colleague tied a third and added a check. **Publish** moved three, and broke the check.

**Cause.** The page compared only the questions, and did so before its request.

**Fix.** The page and `--yes=RESULT` send the result that was shown, and the server compares. Work on other shapes is no part of a result.

**Test.** `consent_outlasts_unrelated_work_and_no_change_of_the_result`, and "publishing does no more than the review showed".

**Cost.** While a colleague keeps moving a shape that the branch moves, each try shows the review again.
