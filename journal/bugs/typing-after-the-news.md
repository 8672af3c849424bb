# Typing after the news

| | |
|---|---|
| found by | A browser test of Escape in a drag, which failed once on a loaded machine |
| how it showed | Somebody selected a value in the inspector and typed 600. The shape went to 490600. |
| cause | A colleague's 490 arrived between the selection and the first key. Giving a text box a new value moves its caret to the end. |
| fix | The box keeps its selection, and one of the whole value takes in the whole new value. |
| test | "typing replaces a selected value that a colleague has just changed", in `panels.test.ts` |
