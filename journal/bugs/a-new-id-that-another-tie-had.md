# A new id that another tie had

**Found by** the model tester `t-told`.

**How it showed.** Ties `t` and `t_2` go with different shapes, and a colleague uses `t` again. One notice renamed its tie to `t_2`, which another's `restore` then took. It was refused as a duplicate, and stayed lost.

**Cause.** A new id avoided only those in the layout and in its own loss.

**Fix.** It also avoids those of every tie in the graveyard.

**Test.** `nor_that_of_one_which_went_with_another_shape`. **Cost:** one pass over the graveyard, when an id is taken.
