# The last of a run of edits

| | |
|---|---|
| found by | A model, while it mended [the same fault after a drag](a-reload-just-after-a-drag.md) |
| how it showed | A tab was reloaded within 0.2 s of some quick edits, as from an arrow key. A colleague's offline move then replaced the last of them, and its author was never told. |
| cause | A keepsake was put off for as long as changes came quickly, whatever made them. |
| fix | An own edit makes one due at once, unless a drag or a held key is known to go on. The page says when a key begins to repeat and when it is let go. A keepsake that has been hurried is not put off again. |
| test | `a_keepsake_is_due_as_soon_as_a_run_of_edits_ends` in `crates/wasm/src/losses.rs`, and "so is the last move of a key…" in `web/tests/losses.test.ts`, which is a race without the fix |
| cost | A keepsake, and a look at every claim, for each click or tap that edits. It was one for the first and one for the last of a quick run. |

A keepsake after every repeat of a key would need no word from the page, but it has up to 1,000 values and 1,000 shapes, and would be stored 30 times a second.
