# Three seeds in a hundred thousand

**Found by** the simulator, at `20db3da5`. None lost an edit or changed a value. All are fixed, and each has a scripted test.

| seed | cause |
|---|---|
| 1730017865 | [a retirement that was not on disk](a-retirement-that-was-not-on-disk.md) |
| 1730000138 | [what a server showed as it stopped serving](what-a-server-showed-as-it-stopped.md) |
| 2990015937 | [a verdict on a shape whose deletion was unsaved](a-verdict-on-a-deleted-shape.md) |
