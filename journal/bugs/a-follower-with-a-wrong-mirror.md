# A follower with a wrong mirror

**Found by.** A tester, with `api-follower-keeps-a-passing-position`, `api-follower-keeps-a-shape-twice` and `api-feed-misses-a-new-zero`.

**How it showed.** A follower that kept to the manual ended with a position that never settled, with one valve under two ids, or without an attribute that was 0.

**Cause.** The feed and the reads were about different things. Pages came from settled layouts, and reads from the live one. Pages went by the ids that show, and reads also by origins. Pages took an absent attribute for an empty one, and reads did not.

**Fix.** A page names every id whose line differs across a step, and a read that syncs gives the line of that id in a settled layout.

- Reads with `sync=true`, exports and `snapshot` are of the trailing copy.
- `shapes/ID` finds a shape only by the id that it shows, and otherwise says which that is.
- A step tells absent from empty, also where a constraint or a check alone makes an attribute show. Take-backs lose the code that made up for that.
- An import names its shapes as they show, with their namesakes.
- A thaw names the attributes that it lets show.

**Test.** `a_follower_ends_with_the_layout_whatever_was_rejected_late_hidden_renamed_or_trimmed` failed at once on a missing `"deck":0`. Its seed 283 then found the thaw. Also `a_read_that_syncs_shows_no_value_that_is_not_settled`, `a_follower_finds_a_shape_that_has_its_id_back_under_no_other` and `a_new_attribute_is_a_change_though_it_is_0_and_taking_that_back_takes_it_away`. The older property had left empty values out of its comparison, and no longer does.

**Cost.** A read that syncs waits for a cut, as a client's `sync` does: one more round trip between sites. It takes a turn on the trailing copy's thread.

**Rejected.** Values in the pages, or a `settled=true`: no follower that exists would have been mended. Comparing whole layouts at a page's ends: a follower may have read a value in between that went and came back.
