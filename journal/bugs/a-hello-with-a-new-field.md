# A hello with a new field

**Found by** a model, who ran the earlier testers' scripts again. Three of them write a hello by hand, and were turned away as malformed before they reached what they test.

**Cause.** The fix for [set-aside edits](what-a-folder-rests-on.md) put a list, `makers`, in the middle of the hello.

**Fix.** The list ends the frame, and is left out when it is empty, as it nearly always is. An empty list that is written out is refused, so a hello has one encoding.

**Test.** `makers_end_a_hello_and_take_no_room_if_there_are_none`.

**Again in 0.4.0.** A second flag, for a copy that shows a layout already, turned the same scripts away. Only three of the two flags' four states can occur, so they became one enum, `Dialled`, whose first two values are the old flag's bytes.
