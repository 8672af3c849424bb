# The simulator at level 7

**Found by** a fixer, who saw that no seed ran a new rule of the record.

**How it showed.** The simulated register had no level, so every cut was one of level 6. Copies at servers were told level 7 from the start, and most copies behind relays never were. No real cluster is in that state.

**Fix.** The simulator does what a node does: it notes the level in the register, tells copies of it, and puts it in every permit. A quarter of all runs note level 6, and are raised at a random moment of the storm.
Every server runs this program, so a real 0.4.0 peer is still only in the process tests.

| constant | in the simulator |
|---|---|
| `WHOLE_CUTS`, `DORMANT_TIES` | both sides, each a path that the seeds must reach |
| `LOOSENING` | both sides, in seeds with freezes. No path demands it |
| `FULL_EDITS`, `DEPOSITS` | both sides. The seeds must reach level 7's |
| `SPARED_RULINGS` | in changes of servers |
| `WHOLE_PRINTS` | the choice is made, but no edit has the 64 KiB that make it matter. Scenario tests have those |
| `BRANCH_MARKS`, `EXACT_PARTS`, `STEADY_SLOPES`, `BARE_SISTERS` | no: they are in the node and the API, which it does not run |
| `REPLACEMENTS` | nothing used it, so it is deleted |

**One new allowance.** A running copy need not save at a cut-off site none of whose nodes knows of level 7, since that takes deposits. A new copy there still must.

Settlement's convergence runs had come to state every edit in full. `replacements_of_level_6_give_the_same_bytes_…` runs 300 seeds without that, where one author goes over half way.

## Seeds that failed

| seed | cause |
|---|---|
| 2300010089, 2300010377 | [A write closed a loss on another shape](a-loss-closed-from-another-shape.md) |
| 1000010440 | The checker's. A distant copy had reconnected, and was still reading its inbox, a few rows a page, when the run ended. It had not synced. The last wait now includes that reading, within the same minute |

## Sweeps

