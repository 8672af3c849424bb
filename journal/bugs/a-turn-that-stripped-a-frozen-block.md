# A turn stripped a frozen block's ties

**Who found it.** A tester, with `browser-turn-strips-a-frozen-blocks-ties`.

**How it showed.** A turn or a typed gap that had not heard of a freeze left the block with none of its 11 ties. There was no breach, and nothing could bring them back.

**The cause.** A tie is replaced by a removal and a definition. The freeze rejects the definition, and a removal is final.

**The fix that was tried, and undone.** It is a breach, as an unheard deletion is: a constraint of the blueprint that names only the freeze's shapes is missing. It is a problem, the owner is told, and a mending brings it back, with a part that has no shapes. Removing such a constraint knowingly is refused.

| option, not built then | why not |
|---|---|
| a removal that falls with its edit's definition | Every copy relies on removals being final. It needs a new op, and removed constraints in snapshots and patches |
| a server mends it unasked | It cannot tell this from a removal that 0.4.0 allowed on purpose |

**What that fix cost.** A freeze's blueprint is read when its breaches are first asked for, and again after each removal among frozen or returned shapes. An arbiter of 0.4.0 rejects a mending with no shapes.

**Why it was undone.** A tester showed, with `forms-rejected-tie-is-a-breach-for-good`, that it made breaches that no mending cleared, and they stopped releases. A blueprint has the ties that its author saw, even one that is then rejected, or that a colleague has restated in other words. Such a tie counted as removed, and could not come back beside the one in its place. `a_tie_that_was_rejected_or_restated_before_the_freeze_was_judged_is_no_breach` guards against that. The refusal of a knowing removal went too, as did the allowances in the simulator's and settlement's freeze checks.

Counting only the ties that would still fit was not built. It would still call a rejected tie removed once its rival had gone.

## The fix that stands

The first option above, with one change that made it small: the removal still happens at once, so no view, list or id has to hide anything. At level 7 an edit's last op pairs each
removal with the definition that replaces it. Every copy keeps the old constraint's record in reserve until the verdict. If the arbiter rejects the definition, it tries the old one on a clone, and
its rejection may declare the removal void. The constraint then comes back with its own identity, settlement skips the removal, and a correction takes away its keep.

| option | why not |
|---|---|
| the edit carries a spare definition of the old tie | That has a new identity, so it comes back though a colleague has removed the old one |
| the ruling carries the record, and copies keep nothing | A colleague's removal that is concurrent with the ruling does nothing before it and something after, so copies diverge |
| the old constraint stays, dormant and hidden | Some thirty readers of constraints would have to learn to skip it |
| it always comes back | It is older than what has been accepted since, and would put that out, or move what was frozen since |
| every unheard removal among frozen shapes is void | A knowing one is allowed, and moves nothing |

Two turns in a row needed one more rule. The first turn's tie is removed before its verdict, and would be accepted unseen. It is now judged if the second is rejected.

A run that opened offline did not know the cluster's level, and would have linked nothing. The stored copy now has the level.

**Tests.** `crates/authoring/tests/replacing.rs`, whose cases without the link end with no constraint; `void_removals_give_the_same_bytes_in_every_order_and_settle_to_the_serial_result`, which
passed 2,000 seeds of orders, patches and cuts; and one on the level in `crates/copy/tests/transcripts/stored.rs`.

**What the seeds found.** A void removal closed the entry of its constraint if a deletion was settled first, and not otherwise. It now counts for nothing. And seed 586 made `mend` panic: a trial set
the mending's ties aside and then dropped the freeze, whose pin was by then all that held an attribute which they named. The two steps have changed places.

**Cost.** About three bytes in the edit for each replacement, and one record in every copy until the verdict. The arbiter clones its layout for a ruling that rejects one. Edits made below level 7 behave as before.

## What a tester of that fix found

| script | cause | fix |
|---|---|---|
| `replace-backlog-revives-a-tie-its-author-removed` | A ruling on the first part of a backlog brought the old tie back, and its author's later removal named only the rejected one | Whoever removes a pending constraint removes its forerunners again, and links those to the same definition |
| `replace-two-in-a-row-to-a-deleted-shape-lose-the-old-tie` | The middle tie never had its shape, so it had no record to be judged by | The arbiter rejects it as `missing` once a later link is rejected |
| `replace-rejected-gap-cannot-be-restored` | The restore had the definition without the removal | It has both, or neither |
| `replace-history-lists-a-void-removal` | The history did not read that part of a rejection | It does |

Reading for those showed one more. A trace took the returned constraint for proof that its edit had not been applied. It now passes over a replacement's removal.
The tests are at the ends of `crates/authoring/tests/replacing.rs` and `crates/history/tests/history.rs`. The *n*th pending replacement in a row costs up to *n* more ops, and at most 33.

A turn's checks stayed turned, until [they got verdicts too](a-turn-that-left-its-checks-turned.md).
