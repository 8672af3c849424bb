# Four things that the editor said, or did not

**Who found it.** A tester, in the browser.

**How it showed.** A mirror that changed nothing was silent, so Undo took the move before. The loser of two mendings read “Mended”, and then “not mended”. `A.толщина` was refused with no hint. A relabelled text was listed as “moved”, in a sister too.

**The cause.** Each message lacked a case. A text grows about its centre to hold its label, which writes `x` and `w`.

**The fix.** The mirror says so. A mending “is being mended”, since it has no verdict yet. The refusal shows the quotes. A relabelling lists what it set.

**The test.** `a_mirror_that_changes_nothing_says_so`, `a_name_in_another_script_is_refused_with_a_hint_to_quote_it`, the mending in `web/tests/freezes.test.ts`, and `crates/activity/src/words.rs`.
