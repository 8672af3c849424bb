# Two runs of a script made one change

**Found by.** A tester, with `api-two-scripts-make-one-gesture`.

**How it showed.** Two runs that each numbered their gesture 1 were one row of the activity, and were taken back together.

**Cause.** A gesture is a writer's number. A client has a writer for each run, but the API uses one writer for all of a user's requests.

**Fix.** The API numbers gestures itself. A draft goes on with a gesture only if it gives that gesture's number, and its last edit as `after`. No other run can know that edit.

**Test.** `a_draft_goes_on_with_a_gesture_only_if_it_has_its_number_and_is_after_its_last_edit`.

**Cost.** A script that makes one gesture of several drafts must add `after`, or each is a change.

**Rejected.** A time limit: runs can follow each other at once. A writer for each gesture: servers remember writers for ever.
