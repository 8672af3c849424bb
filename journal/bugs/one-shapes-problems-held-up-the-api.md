# One shape's problems held up the API

**Found by** a model that read the design, and then by a model tester.

**How it showed.** While a viewer asked for the problems of one frozen pipe, others' edits by the API took 1 to 12 s. With `sync=true` settlement waited instead.

**Cause.** A part with few shapes was searched on the server's own layout. But a search takes in the whole of a match's freeze, and all that a long pipe passes.

**Fix.** The shortcut is deleted. Every search and every file is made from a clone. A small part's file is still written from both the settled and the live layout, which spares the check of the whole.

**Test.** `a_parts_problems_and_papers_are_worked_out_on_no_lane` in `crates/api`.

**Cost.** A part's problems take one clone longer, and its papers two: about 0.2 s each for 250,000 shapes.
