# A comparison that did not wait

**Found by** the model tester `t-tab`.

**How it showed.** A site was cut off, and a move was saved there. At another site the editor's comparison with a release said "No shape differs", with no caution.

**Cause.** The editor waited only for the tab's own edits. `loft release compare` waits for every site.

**Fix.** The editor has the server sync first, as the command does, and says so if that fails. The inspector's history is a live view of what one site has, and is left as it is.

**Cost.** A round trip between sites for each comparison, and 15 s while one is cut off.

**Test.** "a comparison says so when a site has not answered", in `web/tests/releases.test.ts`.
