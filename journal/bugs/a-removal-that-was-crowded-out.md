# A removal that was crowded out

**Found by** us. It was [a known issue](three-reads-that-stay-wrong.md).

**How it showed.** A tab crashed with a shape's making in its journal, and its deletion only at the servers. After a colleague had removed 5,000 newer things, the making was handed back as unconfirmed.

**Cause.** The only proof was in the list of the 4,096 newest removals, which one busy script could fill.

**Fix, in part.** What drops out of that list leaves each writer's last behind, for 4,096 writers. One is mostly enough, since an edit that is found vouches for its writer's earlier ones.

**Test.** `an_edit_is_found_saved_however_much_has_been_removed_since` was expected to fail, and now passes with 20,000 removals too.

**Cost.** A snapshot lists up to twice as many identities.

**What stays.** More writers than that still crowd it out, and so does a later making by the same tab that was never stored and has been removed too.
An exact rule is to send no unstored edit while the journal holds a making. It was not built: a browser whose storage hangs would then stop saving, which is worse than an edit that is called unconfirmed.
Both [have since been fixed](../what-removals-leave-behind.md).
