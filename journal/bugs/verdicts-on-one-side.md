# Verdicts on one side of a fork

**Found by** a reviewing model, from the excuses in the simulator. Taking those out showed the wrong verdicts at clones.

**How it showed.** A definition on a shape of the unseen side was rejected as `missing`, and an accepted constraint was rejected once both sides were in. With a site cut off, nothing was mended at all.

**Cause.** An audit needed settlement, settlement needs verdicts, and so the arbiter judged first.

**Fix.** A rebuild needs no cut: the understudy keeps both sides, and reads from peers what a patch has skipped. An arbiter in doubt rebuilds its judge's layout before it rules, and gives that every
edit until the doubt is cleared, so further forks cost no pause. A server that sees no cut for 3 s, with a site out of reach, mends ahead of one. The audit after settlement stays as the last word.

A ruling lists edits by priority, which twins share when their times tie. So the judge takes each ruling before later edits, and a rejection now applies by identity, listed or not.
A definition is pending by its own identity too, or a late twin's would displace the accepted one of its time.

**At a clone,** `accepted` was what a copy concluded from finding nothing. About a fifth of fork seeds said so for a definition that was about to be handed back. An unsaved edit now has no
verdict. A copy that knows of a twin takes acceptance only from a `sync`, and says `unknown` if the constraint is gone, since the twin may have had the rejection.

**Tests.** In `crates/server/tests/scenarios/forks.rs`: both sides' verdicts with and without patches, and mending on either side of a lasting partition. The simulator checks fork seeds' verdicts exactly,
but for [shared identities](two-shapes-with-one-identity.md). Its replay took both of two same-time edits for belated when one was, and now goes by the edit.

**Cost.** Each doubt, even an honest one, pauses rulings for a clone of the layout and a replay of what is unsettled. After a heal by patch that is the whole partition's log. Rulings are not pipelined until the doubt is cleared.

**What went wrong.** A judge that was rebuilt after going on blind rejected a definition that trailing copies had already settled. They ignored that, as its edit was listed, and servers differed for good.
The first reader dropped items that waited for another log, and took a minute over one simulated heal. It now keeps a window of each stream.
It also took a ruling that the trailing copy had passed for proof that it had the streams which that sealed, and so could apply an edit before its shape. One fresh seed in 8,000 showed it.
Another had a clone answer a rejection that was later than anything in its layout, with an edit that named the future. In a third, a patch had taken a clone's shape for deleted,
so a folder's unsaved write to it seemed to change nothing, and was called saved. Such a rejection could do the same. The write is now handed back.

**What I did not do.** Mending the arbiter's live layout would have saved a layout's memory. But the comparison waits for corrections to be released, which takes a ruling.

**Still open,** with a test that is expected to fail. Copies differ for the seconds that an audit takes. A feed cannot carry the second side: its server does not know which side a copy has had from another.
