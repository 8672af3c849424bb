# A verdict without its grounds

**Found by** a model tester, whose record checker met it with no fault. 0.6.0 has it.
`r: A.x := P.x + 1` stood. Ben, offline, locked or froze F. Ann defined `t: F.x = A.x + 12`, later removed `r`, and Ben came back within 0.2 s. For a moment, synced exports had `r` and the lock but not `t`, or the frozen shape 1,528 mm from its place.

**Cause.** The arbiter judges against all that is visible, so the lock was accepted because of the removal. The next cut took the lock in, but its bound was a second behind, before the removal. In priority order both constraints then stood, and only one could be enforced. Exports read that state.
A thaw does the same for a late lock of a frozen shape, or a late freeze of the same name. The edit need not be overdue: a bound only has to fall between the two.

**Fix.** A trailing copy knows when it is [torn](../torn-cuts.md). Synced reads, backups and releases' points wait until it is not, and ask for a cut that cannot be.

**Cost.** Such a reader waits for one more cut. While a definition or removal is unsettled, the first read after each cut looks at every frozen value.

**What stayed.** The activity, and a state at a past time, go by priority order. Between the two edits that order has both constraints.

**Tests.** `crates/server/tests/scenarios/torn.rs`. The simulator checks states at points.
