# Giving way beat a newer value

**Who found it.** A tester, in the browser.

**How it showed.** Offline, a cancelled drag ran over a colleague's 800. He corrected that to 700, offline too. Her tab came back first and restored 800, which beat 700.

**The cause.** The restore is an edit at the present time.

**The fix.** The tab notes a restore as it notes an undo, with the time at which its values were chosen. So it gives way in its turn.

**The test.** “a value that a tab put back gives way…” in `web/tests/undo.test.ts`. Both cases ended at 800 before.

**Not built.** Dating the restore just above the undo: a copy has no way to make an edit in the past. Taking giving way out: the old fault does the same harm, and needs only one person offline.

**Replaced.** The tab had to stay open, the author could not undo the restored value, and an undo had one age for all its values. [Settlement does this now](an-undo-gives-way-in-settlement.md).
