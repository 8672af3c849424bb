# A forecast of settlement

**Problem.** The activity reads the record, which settlement writes, and settlement waits for every site. So one site's broken line stopped all three from listing or taking back anything new, for as long as it lasted.

**Rule.** A question settles whatever its server shows, on a scratch copy of the trailing copy, and marks those steps provisional. It does so always, and not only in a cut, so there is one path and every test takes it.

| option | why not, or why |
|---|---|
| Let the majority cut without the missing site | It does nothing for that site, and makes all of its edits overdue |
| List from the history | A second logic, with no ripples and nothing to take back from |
| Have the live lane note what each edit replaces | Work on every edit for a rare question, in order of arrival and with authors' keeps |
| A second trailing copy that always runs | A further layout and its processor time on every server, though nobody asks |
| A new scratch copy for each question | Its cost grows with the cut, which is why this was first left out |
| **The same, kept between questions until settlement goes on** | Chosen. The first question pays for the cut so far, and a later one for what is new |

**How.** The node's own thread pulls portions of the log, in the order and from the sources that the mending of a fork uses. Pushing them through a lane would have been less code, but a lane's queue counts towards the backlog that holds up edits.
The kept copy stays 5 s behind its newest edit, and each question cuts the rest on a clone. Without that lag, most edits from the other connected site would be overdue, and each would cost a replay.
If a verdict goes against what it has already cut, it begins again. A thaw or the end of an import counts only with its verdict, as on any copy.

The feed takes no provisional step. At a heal the other side's edits go in between, so a cursor among them would miss or repeat.

**Figures.** The full ship, three sites of one server, 3,000 edits a second, one site cut off. Wall times of `loft activity --no-sync` in one run, without LTO, on 32 cores at a load of about 100.

| | the larger side | the site that is cut off |
|---|--:|--:|
| before the cut | 1.1 to 6.8 s | |
| the first question, 60 to 85 s into it | 5.0 s | 5.2 s |
| six later ones | 0.8 to 3.3 s | 0.4 to 1.1 s |
| a take-back's preview | 11.8 s | 6.3 s |

A server that had been asked held 0.2 to 0.3 GB more. The run ended with one digest and nothing lost.

**What stays.** The first question after hours of a cut at that rate will pass its time limit. The work is kept, so asking again goes on from there. Just after the heal a question took 3 to 13 s,
probably since all the steps of one cut carry its bound, so that a list cannot stop early among them.

**Found on the way.** A thaw that wrote no value gave no row, and no freeze or thaw was listed unless it moved something. Each is now a change, found by time, person or place.
