# A typed height or specification overwrote a colleague, and nobody was told

**Found by.** A model tester, in Chromium.

**How it showed.** A colleague saved another value while Height, Specification or Field welds at was typed in. Enter replaced it with no notice. After typing that had been given up, Field welds at gave a false notice instead. What was typed on a pipe that a colleague deleted vanished with no word.

**Cause.** Each box had to say that typing had begun, and each command had to take that sight up. These did neither, or took up one that another box had left.

**Fix.** Every box says so by itself (`field.ts`), and every command that a box enters goes through `Editor::entering` (`editor/src/typing.rs`). That gives its edits the sight, refuses it if its shape has gone, and ends the typing whatever comes of it.

**Test.** `losses::every_box_for_pipes_has_seen_only_what_it_showed`, and "the boxes for pipes have seen only what they showed" in Chromium.

**Cost.** None.
