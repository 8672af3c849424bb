# A turn left a frozen block's checks turned

**Found by** a tester, with `replace-rejected-turn-leaves-turned-checks`. Ann turned a block offline while Bob froze it. Its shapes and constraints stayed, but its checks were turned, failed, and stopped its release.
A rejected slope lost its pipe's level check. After two turns, Undo said that a colleague had changed the block.

**The cause.** A check had no verdict, so its replacement always stood. An undo step forgot its rejected definitions, but not what those were to replace.

**The fix.** At level 7 an edit states its checks' **premises**. A check that takes another's id, in an edit that writes its shapes, rests on those shapes moving. It awaits a verdict, and is rejected if all of them
are frozen. The old check waits in the constraints' reserve, and comes back. One that gives way to a definition comes back if that is rejected. A freeze that arrives second, and would overrule such a check's writes, is rejected. At first that was only if the check then failed, which left one that held by chance turned.

| option, not built | why not |
|---|---|
| a check falls with a definition of its edit | A turn of shapes that only checks join has none. And a definition that names a deleted shape is rejected though the rest has turned |
| it is rejected if it fails | Somebody may tighten a check on a frozen block on purpose. A check that has turned twice may hold by chance |
| it is rejected if any of its shapes is frozen | A branch can turn about a frozen pipe |
| every check gets a verdict | Each would cost a ruling, and count against a cut-off site's limit |

**Tests.** `a_rejected_turn_leaves_a_frozen_blocks_checks_as_they_were` had been expected to fail, with "the check stays turned". It and the six after it are in `crates/authoring/tests/replacing.rs`.
`so_do_rejected_checks` runs seeded orders, patches and cuts. `turns_that_a_freeze_has_kept_out_leave_nothing_to_undo` is the editor's.

**Cost.** Four bytes for a premise, and the attribute's name if it has one. A check with premises takes a ruling. These are counted, not timed.
