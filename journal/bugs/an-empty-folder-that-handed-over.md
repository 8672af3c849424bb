# An empty folder that handed over

**Found by** a tester of the new rule for retiring servers, with `yard-empty-folder-hands-over-for-a-missing-server`. 0.4.0 has it too.
Two missing machines booted with their data disks not yet mounted. Their servers caught up from the others, "handed over" what they had just copied, and were retired. `sync` ended without the saved edits. With the disks back, the machines deleted the only copies.

**Cause.** The hand-over believed whatever answered under the name.

**Fix.** A blank server that is missing never catches up, so its folder stays blank through restarts too. Its status says to bring the disk back or to write it off.
Having the steward refuse the hand-over was the first idea, but after one restart a refilled folder looks sound to its peers.

**Cost.** A server that is wiped while its site is being closed now needs `loft machine write-off`. Four of 450 simulated runs with changes met that, so the simulator's administrator now gives that command when a server's status asks for it. `Durability` judges those runs as before.

**What stayed.** [An older copy](an-older-copy-that-handed-over.md) of the folder still handed over.

**Test.** `empty_folders_under_their_names_hand_nothing_over_however_often_they_start`.
