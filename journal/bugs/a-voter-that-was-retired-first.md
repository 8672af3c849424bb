# A voter that was retired first

**Found by** the simulator, in seed 1740012597.

**How it showed.** In a cluster of two sites, a change was cancelled after its new server had begun to vote, and all servers lost power within a second. Verdicts and `sync` then waited for ever.

**Cause.** With one or two sites and a dead new set, the roster is reverted before the voters hand over, since a hand-over needs the majorities of two sites. After the power cut every voter waited for reports
from the retired ones. The usual cure is to start a silent server on an empty folder, and a retired one stops at once.

**Fix.** A rejoining server takes a retired voter to have reported from an empty disk, which is what that cure would give. It does so only when every other voter has reported, so that waiting could bring nothing more,
and has the roster, so that none of them takes a message from the retired. That alone [could lose a ruling](a-ruling-that-only-the-retired-held.md).

**Test.** `verdicts_resume_after_a_power_cut_between_such_a_revert_and_its_hand_over`. **Cost:** none. In that state all the remaining voters must still be up.
