# Old losses were announced at each load

**Who found it.** A tester, in the browser.

**How it showed.** Each reload announced the whole inbox as new.

**The cause.** Only the tab remembered what it had announced.

**The fix.** The browser remembers the last 500 reports.

**The test.** “a reload announces no loss again” in `web/tests/losses.test.ts`.
