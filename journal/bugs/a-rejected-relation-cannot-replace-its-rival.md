# A rejected relation cannot replace its rival

**Found by** a model tester, in the browser. **It is open.** 0.6.0 does not have it.

**How it shows.** Ann types `C.x - B.x = B.x - A.x`, and Bob, offline, the same with `+ 50`. His is rejected. **Replace** on its card is refused as a loop, and the card shows the relation's key. Nothing is lost.

**The likely cause,** from reading. `Editor::fix` removes only the check of the relation in the way, and retries the bare constraint with its [key](../a-relation-has-an-identity.md). No fix has been tried.

**Test.** `a_rejected_relation_can_replace_its_rival` is expected to fail.
