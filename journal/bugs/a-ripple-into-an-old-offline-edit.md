# A ripple into an old offline edit

**Found by** a tester. Publishing did not ask about a ripple through a tie that was over an hour older than the branch, and had arrived after it began.

**The cause.** A branch's first step listed only the active writers, and took any other's old edits for had.

**The fix.** It lists the retired ones too, which copies already remember for undo: the last 2,000 of those whose work is still there.

| option | why not |
|---|---|
| each step notes the ties that its ripple passes | A walk of up to 40,000 values for each drag, and as many bytes |
| counts of old ties, in buckets | One late tie makes every wide ripple ask, and a removal hides it |

**The test.** `a_ripple_clashes_with_an_old_edit_that_comes_late`, which had been expected to fail.

**Cost.** Up to 34 KB in a branch's first step, and one reading of the layout if it has had over 256 writers. The first version listed 16,384, with or without work. A tester's
`clones-small-branches-fill-the-layout-after-many-writers` then filled the room for branches with 247 of them, at 270 KB each.

**What stays.** An edit from before all those runs still passes. `so_it_does_however_many_runs_have_come_between` is expected to fail.
