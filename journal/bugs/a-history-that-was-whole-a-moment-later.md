# A history that was whole a moment later

**Found by** `loft chaos` on a machine at a load of 800. After a heal by a patch, one server listed 29 of a run's 544 edits, without its last 75, and said that it lacked no batch. A second later it listed all.

**The wrong guess** was the day's rewrite of `History::missing`, for age. Written out, the two forms are the same set.

**Cause.** The route listed the changes, and then counted what was missing. Both took the history's lock, but not together, and a peer's segment is adopted on another thread. One that came between them made a short list look whole.

**Fix.** Count first. The count can then be too high, which only makes the caller ask again. Holding the lock across both would need a second form of each method.

**Test.** `an_answer_from_before_a_gap_was_filled_is_not_called_whole` races the two.
