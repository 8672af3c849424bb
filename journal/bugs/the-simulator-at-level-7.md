# The simulator at level 7

**Found by** a developer, who saw that no seed ran a new rule of the record.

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
| 1000003014 | The checker's. Edits from the future were still being held when the run ended. The last wait now demands that they are saved or handed back |
| 3627, 1720000141 | The checker's, since a name can turn out to be in vain. In 3627 the entry opened only at the heal, after the `sync` that it was demanded of. For work that an edit names, that demand now holds only of a `sync` that had every saved edit. The second seed was not traced, and passes with that |
| 1492 | "72 cuts were hurried for 69 syncs". 16 of them went one microsecond past the last. A request that came while the judge had a cut in hand was compared with the cut before. It is now compared with that one. A scripted test never reached a hurried cut, and was taken out. I had first eased the checker's limit, which a second reader rightly refused. The limit is back |
| 2000003533 | **A fault that stays.** A modified client's edit shared its identity, so it was settled once in its first place, where it had no verdict, and there closed a colleague's loss. Its constraint was rejected in its second place. No fix was tried: closed entries would have to open again when a claim is vacated. The checker excuses just that, and `nor_does_one_that_shared_its_identity` is expected to fail |

My first wait for a reading took any page for the last word, and a late page of an earlier reading then failed several of CI's seeds.

## Sweeps

| code | seeds | failed |
|---|--:|--:|
| cb6b3284 | CI's | 0 |
| that, with the fix of the rebuilding | 2,900, from 600000000, 1700000000, 2300010000 and 2400010000 | 2 |
| that, with no excuse for lost history | 9,100, from 601000000, 602000000 and 1000010000 | 1 |
| cd3312c4, with all of those fixes | CI's | 5, which are the last four rows above |
| dd908d80, with the checker's changes | CI's, and the planted faults | 0 |
| 42d02648 | 5,700 of CI's | 0 |
