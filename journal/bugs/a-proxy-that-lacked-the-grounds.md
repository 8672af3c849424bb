# A proxy that lacked an edit's grounds

**Found by** putting back the simulator's check that [a second reading](a-second-reading-of-the-changed-tests.md) called eased, and by a tester (`record-unseen-edit-is-called-plainly-saved`).

**How it showed.** Two servers alone saved an edit, and died. The next was deposited through the survivor, and called `saved` with no `unseen`, though no site could show it.

**Cause.** The copy took every save by proxy for a plain one.

**Fix.** The proxy says whether it shows what the deposit rests on, and waits up to 100 ms for that to come.

**Tests.** `an_edit_is_called_unseen_if_its_proxy_lacks_what_it_rests_on`. The simulator's `acknowledged_is_saved` is as it was before deposits. A deposit passes for a plain `saved` only where one server shows it and all that its author had seen.

Two more things said too little of a deposit. `loft comment`, `loft inbox` and the plans now say that the edit is unseen. A tab said **Offline** while it saved, and now says **Saving, no news**.
