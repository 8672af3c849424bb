# Three slips of the page

**Found by** the model tester `t-web`. Each test was seen to fail first.

| how it showed | cause | fix | test |
|---|---|---|---|
| The cursor sat in a gap's box, and a colleague turned the gap round. The row still said "B is right of A", so a typed 70 put B to the left. | While a box had the focus, only the figures followed the news. | The words follow too. | "a gap's words follow the news…" in `web/tests/panels.test.ts` |
| Ctrl+V pasted shapes behind an open dialog. | Keys were held back there, and pastes were not. | Both ask `isCovered`. | "nothing is pasted behind a dialog", there too |
| A connection was reset as a release was made, and the browser sent the request again. The dialog said "There is a release r1 already" above "No releases yet". | The list was not read again after a refusal. | It is. The refusal itself is [mended too](a-release-that-the-browser-repeated.md). | "a release whose name turns out to be taken is listed" in `web/tests/releases.test.ts` |
