# Work that missed its branch

**How it showed.** Somebody dragged a shape on a branch, offline, and closed the tab. A colleague published the branch. The next tab delivered the step, which opened the branch again. Nothing was lost, but both took the work for live, and nothing said otherwise.

| option | why not, or why |
|---|---|
| Publish the late step too | Nobody has reviewed it, and the branch may have been discarded |
| A notice when the step is saved | The tab that made it may be gone, and the publisher would never hear |
| An entry in the record | Needs a level, and a rule to close it |
| **Read it from the posts, as a breach is read from the layout** | Chosen. A branch with steps, an ending and no head is late. It is the same on every copy, and covers branches that earlier releases opened again |

It cannot be dismissed: publishing or discarding the work ends it.

**The tests.** `work_that_misses_an_ending_is_told_to_its_author_and_the_ender_until_the_next`, and one each for the commands and the editor.
