# Undo of a replacement left neither constraint

**Who found it.** A tester, with `tab-undo-of-a-slope-strips-the-ties.ts`.

**How it showed.** After a slope or **Replace**, and a colleague's nudge or freeze, Undo removed the new ties and restored no old one. Undo of a take-back of a turn left it half turned. After two concurrent mirrors, it left a reversed check.

**The cause.** Undo paired a constraint with its replacement only by id, and only a turn was marked as rigid. A colleague's twin of a replaced check was not counted as later work.

**The fix.** Any step that both removed and defined constraints has them swapped back only if nothing must be left out. A server's plan is rigid, like a turn. A twin of a check holds its step.

**The test.** `crates/editor/tests/editing/replacing.rs`, where all four failed with a changed layout, and `undo_after_two_concurrent_mirrors_leaves_no_reversed_check`.

**The cost.** One change by a colleague holds back the undo of a whole take-back or restore. **Take back** still works, and asks.

**Not built.** Undo through the judge in `crates/difference`. That compares whole clones, and the fault was not in judging: undo found each clash, and then made half of the edit. A first rule also held back the values of a gap whose constraint a colleague had removed, which an older test caught.

**Struck off.** Undo after taking back a bulkhead's move was listed as refused on the full layout. It works in Chromium, for both rippling bulkheads of 250,000 shapes, with none of these changes.
