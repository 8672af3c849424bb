# An edit that was left without the tab that it rested on

**Found by** a tester in Chromium. Tab 2 drew a run to tab 1's unsaved box, and closed. Tab 1 saved at a cut-off site, which went down. Tab 3 opened elsewhere.
After the heal and a sync it said Saved, with another digest and two joints missing: a pipe ended at 500, and at 560 everywhere else.

**Cause.** A journal's record names the *saved* edits that it needs, and relies on the records before it for the rest. That holds for one run's journal. But tabs share a store, and tab 1 removed its entries once they were saved.
Tab 2's entry was then alone, and nothing said that it rested on anything.

**Wrong guess.** The first plan was to have a run rewrite its journal with its first new edit, so that tab 2's entry holds tab 1's edits too. That mends the tester's steps, but the fault is symmetric:
tab 2 can save and remove tab 1's entries while tab 1 goes on editing offline. A test of all four orders failed in all four.

**Fix,** in `web/src/worker/store.ts`. A tab's own entries are always its whole journal: it copies what it found, and checks at each append that they are still there. It removes what it found only while no other tab has added anything.

| option | why not |
|---|---|
| Remove nothing while another tab has entries | Two tabs that both edit would each wait for the other, for ever |
| Leave a vector behind for what was removed | Every later tab would wait for that site, related or not, and nothing says when the vector may go |
| Set aside restored edits that name something missing | It mends the digest, but not an edit that only had *seen* the other |

**Test.** `web/tests/journal.test.ts`. The tester's two cases now end with one digest, and the run is delivered at once with the box.

**Cost.** One more request in each IndexedDB transaction, and a second copy of the unsaved edits in the worker's memory. Edits are sent without waiting for storage, so no colleague waits for it. The format is unchanged.
