# A history that was one site's, and did not say so

**Found by** a model tester. It was a known issue with no test.

**How it showed.** While another site was cut off, the inspector's **History** lacked what had been saved there, and looked whole.

**Cause.** It read what its own server had. Only a cut-off site's tabs say anything of a cut, so a tab on the larger side had no sign at all.

**Fix.** While the section is open, the tab asks its server for a sync, as a comparison does, and shows the same caution if that takes over 3 s. The list does not wait for it, so it still
opens at once during a cut.

**Cost.** One sync every 3 s for each tab that has the section open. The caution comes up to 6 s after a cut begins.

**Test.** "a history says so until every site has answered", in `web/tests/releases.test.ts`.
