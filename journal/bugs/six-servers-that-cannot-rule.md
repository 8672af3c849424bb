# Six servers that cannot rule

**Found by** the project's own fault test, and again by a model tester.

**How it shows.** Every server loses power, and two of each site come back. They save edits, but give no verdict until eight are up.

**Why no protocol can do better.** Three promises meet: verdicts go on with one server down at each site; a minority of each site's disks may be
rolled back with no trace; and a verdict is final. Take these two runs.

| | first run | second run |
|---|---|---|
| 1 | a-3, b-3 and c-3 are down | the same |
| 2 | a definition gets its verdict, as it must. Only the other six can have it on disk | nothing is defined |
| 3 | all lose power | the same |
| 4 | a-2, b-2 and c-2 are rolled back to before step 2 | no disk is harmed |
| 5 | the second and third server of each site start | the same |

Each run stays within the covered faults, and in both the six that are up have the same bytes on their disks. So they must act alike. If they
accepted a definition that clashes with the one of step 2, the first run would have two accepted definitions that clash, once a-1 is back. So they wait in both.

Seven are too few as long as five of nine can commit: a-1, a-2, b-1, b-2 and c-2 hold a ruling, a-1 and b-1 stay down, and the other three are rolled back.

Starting a missing server on an empty folder is safe for the same reason. It is a lost disk, so by the same promise its neighbours' disks are whole.

**What changed.** `loft status` said "no arbiter", and advised replacing the missing servers, which needs an arbiter. It now names them, and says to start them, if need be on empty folders.

**Tests.** `loft chaos --faults lasting-six-back` demands that advice on real processes, follows it with empty folders, and then demands verdicts and `sync`.
`tests/faults/open/verdicts-wait-after-a-power-cut.py` shows the wait, and is expected to fail.
