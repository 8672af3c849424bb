# Four more ways for typing to go astray

**Who found it.** A tester, with `page-reply-to-a-deleted-thread-turns-the-shape` and `page-typed-gap-or-label-goes-astray`.

**How it showed.** After a colleague's deletion, the keys of a reply turned a tank, Ctrl+A and Backspace in the equation box deleted every shape, and a typed gap of 50 was tied as 120. A label's box that was opened on a branch wrote to the live layout.

**The cause.** The first two boxes were hidden while they had the focus. The gap was cleared by any change of the selection. The label's box noted its branch at the first key, and not as it opened.

**The fix.** A box that has the focus stays. The gap stays when the selection only shrinks. The label's box uses `begunHere`.

**The test.** The last four scenarios of `web/tests/typing-meanwhile.test.ts`. Before the fix the keys missed both boxes, the gap was not 50, and the label was not refused.

**The cost.** A deleted thread may keep an empty Reply box, which refuses what is sent.
