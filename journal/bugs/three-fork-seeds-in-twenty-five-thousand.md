# Three fork seeds in 25,000

**Found by** the simulator, in 20,000 seeds from 2,800,001,000 and 5,000 from 3,800,000,000. Each time, an answer rested on something other than the edit itself.

| seed | failure | cause |
|---|---|---|
| 3800001033 | [A folder's edit was called saved](saved-because-it-changed-nothing.md), and no server had it. | It seemed to change nothing. |
| 2800014406 | [Every copy reported `accepted`, and then a rejection.](a-ruling-on-the-other-twin.md) | A ruling named an edit by its writer and time. |
| 2800019975 | [A clone reported `accepted` for a rejected definition.](a-rejection-that-the-twin-had-heard.md) | It found no rejection. |

With those mended, 1 of the next 18,000 fresh fork seeds failed, for [two shapes with one identity](two-shapes-with-one-identity.md). With that mended too, none of 29,000 did.
