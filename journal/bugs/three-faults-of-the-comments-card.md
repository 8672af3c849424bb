# Three faults of the comments card

**Who found it.** A tester, in the browser.

**How it showed.** A deleted thread kept its Reply box. A thread on a branch did not open that. Beside Review and Activity, comments had 4 px.

**The cause.** The card had no case for the first two, and a preview never shrank.

**The fix.** The box goes unless it holds text. Showing a thread opens its branch. A thread keeps room for a comment, and the preview scrolls.

**The test.** “a deleted thread takes no reply” and “a thread opens its branch…” in `web/tests`.
