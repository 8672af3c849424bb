# A fold that forgot the prints

**Found by** a model that read the code. It was a known issue, with no test.

**How it showed.** A cloned folder that opened offline reported an edit as saved. The servers had only its twin's, of the same number and microsecond.

**Cause.** A stored copy tells the two apart by the print of the writer's last edit, which it works out from its feed. A fold drops the feed, and a snapshot that another tab stored has no print for this one's writer.
Without a print, the number and time were taken for proof.

**Fix.** Offline they prove nothing: the edit stays open until a node is asked. So that honest edits seldom wait, a fold keeps the prints of all writers that are not retired, and a patch's are read too.

| option | why not |
|---|---|
| Hand such an edit back | An honest one whose value had been replaced would come back as a branch |
| Keep every writer's print | It grows for ever |

**Tests.** `a_fold_still_tells_an_own_edit_from_a_twins_of_the_same_number_and_time` and the next. Both were told `saved #1`.

**What I had wrong.** I forgot the edits that were acknowledged ahead of the feed. They had no print either, so one stayed open until a node was reached. Seed 3124 showed that, and so does `an_edit_that_was_acknowledged_is_known_to_be_saved_though_it_left_no_trace`.

**Cost.** About 25 bytes in a stored copy for each such writer. Its format is the same.
