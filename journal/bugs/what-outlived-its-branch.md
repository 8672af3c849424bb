# A question, a run and a drag outlived their branch

**Who found it.** A tester, with `tab-delete-confirmed-on-a-branch-empties-the-live-layout.ts`.

**How it showed.** “Delete 1,203 shapes?” was asked on a branch, which a colleague then ended. Confirming emptied the live layout. A half-drawn run landed there too. A drag was refused from then on, yet its earlier frames reopened the branch.

**The cause.** Only typing remembered where it had begun.

**The fix.** Going to a branch or leaving one ends the gesture and clears the selection. An ended branch is left at once, and the open drag is dropped with a notice. Every question, a cut and an import carry the place where they began, through `begunHere`, and are refused elsewhere.

**The test.** Three in `web/tests/branches.test.ts`: “a question that a branch's end overtakes…” and the two after it. All failed before.

**The cost.** A selection does not follow its user to a branch.

**Not built.** Letting the drag finish on the ended branch. That reopens a published branch for a step that the tab knew to be late.
