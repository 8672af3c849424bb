# A status that counted one tab

**Found by** a model tester, in the browser.

| how it showed | the cause |
|---|---|
| Archiving told an editor with unsaved work to sign in again | The page took every lasting refusal but a change of role for the end of a sign-in. A tab that was online heard of archiving as "the viewer role" |
| After a reload, the tab said **Saved** | A viewer's tab does not read an editor's entries, and a tab of an archived layout did not open the store at all |
| So it did with unsaved edits in another layout | Only signing out looked at other layouts' stores |

**The rule.** The status is the state, and then every unsaved edit of its user's that the browser holds: this tab's, other tabs', those that it may not send, and other layouts'. It says **Saved** by itself only if there are none.
The cause of a refusal comes from the node's words, or else from asking it who the user is now.

**Choices.**

- Entries that a tab may not send are counted against its layout, since some may have been saved before. They are read before the layout opens, so the status never says **Saved** first.
- Another layout's cannot be counted without that layout. They are named, and called not known to be saved: a tab that closes within a second of its last edit can leave saved ones. Opening that layout clears them.
- An open tab's entries come and go in a drag. So only what lasts from one look to the next is named, except at the first.
- A deleted layout's edits would be named for ever, so they can be discarded, after a question.

**The tests.** `web/tests/waiting.test.ts`. All four fail with 0.5.0.
