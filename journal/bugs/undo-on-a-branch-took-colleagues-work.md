# Undo on a branch took colleagues' work

**Found by** a tester, with `browser-undo-on-a-branch-moves-a-colleagues-work`.

**How it showed.** Undo moved a shape that a colleague on the branch had since typed and tied. It also pinned an old value over a newer one in the live layout.

**Cause.** Every step was laid by one writer, which the editor took for its own. And the editor cannot see a live write that lies beneath a step.

**Fix.** Each view's steps have their own writer. An undo that goes back to the live value which its step replaced means today's, so the step is taken out.

**Test.** `an_undo_goes_back_to_what_the_live_layout_has_by_now`, and "colleagues on a branch hear of a loss, and undo only their own work".

**Cost.** One more clone for such an undo.
