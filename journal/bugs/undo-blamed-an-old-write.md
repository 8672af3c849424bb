# Undo blamed a colleague who had done nothing

**Who found it.** Two testers in the browser, the second with `browser-undo-blames-an-old-write`.

**How it showed.** Undo or Redo moved half of a block, or one axis, "to keep a colleague's later work" that did not exist. It was commonest after a take-back.

**The cause.** A follower was guarded if it showed another writer's last write, however old. A take-back, or a drag there and back, brings followers to just such values.

**The fix.** It is guarded only if that write is news to the step. A follower that a new tie turns is guarded as before.

**The test.** `a_follower_that_is_back_at_an_old_write_is_nobodys_later_work` in `crates/editor/tests/editing/colleagues.rs`.
