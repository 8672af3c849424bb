# A turn stripped a frozen block's ties

**Who found it.** A tester, with `browser-turn-strips-a-frozen-blocks-ties`.

**How it showed.** A turn or a typed gap that had not heard of a freeze left the block with none of its 11 ties. There was no breach, and nothing could bring them back.

**The cause.** A tie is replaced by a removal and a definition. The freeze rejects the definition, and a removal is final.

**The fix that was tried, and undone.** It is a breach, as an unheard deletion is: a constraint of the blueprint that names only the freeze's shapes is missing. It is a problem, the owner is told, and a mending brings it back, with a part that has no shapes. Removing such a constraint knowingly is refused.

**The test.** `a_tie_that_was_replaced_unheard_is_a_breach_and_is_mended` in `crates/authoring/tests/mending.rs`. It is expected to fail, since the bug is open.

| option, not built | why not |
|---|---|
| a removal that falls with its edit's definition | Every copy relies on removals being final. It needs a new op, and removed constraints in snapshots and patches |
| a server mends it unasked | It cannot tell this from a removal that 0.4.0 allowed on purpose |

**What that fix cost.** A freeze's blueprint is read when its breaches are first asked for, and again after each removal among frozen or returned shapes. An arbiter of 0.4.0 rejects a mending with no shapes.

**Why it was undone.** A tester showed, with `forms-rejected-tie-is-a-breach-for-good`, that it made breaches that no mending cleared, and they stopped releases. A blueprint has the ties that its author saw, even one that is then rejected, or that a colleague has restated in other words. Such a tie counted as removed, and could not come back beside the one in its place. `a_tie_that_was_rejected_or_restated_before_the_freeze_was_judged_is_no_breach` guards against that. The refusal of a knowing removal went too, as did the allowances in the simulator's and settlement's freeze checks.

Counting only the ties that would still fit was not built. It would still call a rejected tie removed once its rival had gone.
