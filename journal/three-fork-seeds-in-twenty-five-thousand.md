# Three fork seeds in 25,000

**Found by** the simulator, in 20,000 seeds from 2,800,001,000 and 5,000 from 3,800,000,000. **Still open:** no fix was tried. A model read the transcripts, and the causes are its guesses.

| seed | failure | likely cause |
|---|---|---|
| 3800001033 | A run on a clone's folder calls an edit saved that no server has. | The edit only writes to shapes that the layout lacks, so it seems to change nothing. The twin has gone far past its number, and the edit that made one of those shapes is no longer in the folder. |
| 2800014406 | A copy reports `accepted`, and then a rejection. | Twins' edits have one time. A ruling on one lists that time, and a copy that holds the other takes its definition for accepted. |
| 2800019975 | A clone reports `accepted` after a `sync` for a definition that was rejected. | Its twin had heard the rejection, and the copy had no proof of a twin. If so, [`unknown` taking proof](verdicts-at-a-copy-during-a-fork.md) brought this in, where the copy used to say `unknown`. |
