# A drag that deleted a shape

| | |
|---|---|
| found by | The model tester `tab` |
| how it showed | Somebody undid a drag offline while a colleague deleted a shape that had followed it. She was told that she had deleted the shape, and he that he had wiped her work. |
| cause | Her undo wrote his typed value back. When such a write falls, its author is taken to have overwritten the colleague's, even if it fell because the shape is gone. His copy took the write for her work. |
| fix | A write that only repeats a colleague's value is nobody's loss when its shape is deleted. The deleter is not told of a write that repeats his own value as he deleted it. |
| test | `a_drag_that_was_undone_is_not_told_of_when_a_colleague_deletes_its_follower` |
