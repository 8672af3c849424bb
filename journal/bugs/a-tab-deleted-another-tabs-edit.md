# A tab deleted another tab's stored edit

**Who found it.** A tester, with `tab-deletes-another-tabs-edit-after-a-full-disk.ts`.

**How it showed.** One write failed for lack of room. Later another tab stored an offline edit and closed. That was never delivered, and nobody was told.

**The cause.** The tab noted an entry's key before the commit. An abort rolls the key generator back, so the other tab got the same key. The next write also left out the failed entry, so later edits were stored without one that they rested on.

**The fix.** A failed write puts the tab's lists of keys back, and the next one stores the whole journal.

**The test.** The last two in `web/tests/journal.test.ts`. Both failed before, each for a missing entry.

**Not checked.** The tester also thought that edits went to an `unsaved-…` branch after such a failure. The gap would explain that. It was not repeated in a browser.
