# Removing a rejected relation took the one that had won

**Found by** a model tester. Two people related the same pipes during a cut. The loser removed his, and the winner's constraint went too.

**Cause.** A check found its constraint by the attributes that this named, and a rival usually names the same.

**Fix.** The constraint names its relation's key: [a relation has an identity](../a-relation-has-an-identity.md).

**Test.** `removing_a_relation_that_lost_leaves_the_one_that_won`.
