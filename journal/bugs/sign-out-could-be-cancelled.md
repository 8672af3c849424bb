# Sign out could be cancelled in another tab

**Who found it.** A tester, with `page-sign-out-leaves-a-tab-signed-in`.

**How it showed.** A tab that held a comment's draft only asked “Reload site?”. Whoever cancelled had the layout, and saved edits as the user who had signed out.

**The cause.** Only the reload took the secret and the connection from a tab, and `beforeunload` lets anybody cancel that.

**The fix.** Before it reloads, the tab ends its worker and its presence, drops its secret, and removes all but the cover. It takes no shortcuts while it waits for that. It asks only if edits could not be stored, and then offers the copy as a download.

**The test.** “a comment's draft keeps no tab signed in” and “a tab that stays for its unstored edits is signed out too” in `web/tests/access.test.ts`. Before the fix both tabs stayed open.

**Not chosen.** Never asking, which loses edits that are only in the tab. Only going offline, after which a stranger's edits would be stored, and sent at the next sign-in.

**The cost.** Drafts of comments go unasked. Where storage has failed, whoever finds the tab can download its copy.
