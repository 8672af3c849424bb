# A head before its log

**Found by** the fuzz test `a_server_takes_anything_from_its_peers`.

**How it showed.** A server panicked with a subtraction that overflowed.

**Cause.** The new count of compacted rulings took the chain's head to be at least as high as its log is long. A peer's damaged message broke that.

**Fix.** The count stops at 0.

**Test.** That fuzz test, which failed before the fix.

**Cost.** None.
