# Without a site

**Problem.** With one site of six cut off, the other five saved edits and got verdicts, but a release was refused after 20 s, a bill after 10, and `export` hung.
All of those wait for a cut, and a cut waits for the lowest of all sites' marks.

**Rule.** Whoever cannot wait names the sites to do without, and gets the priority order of all that the others show. Nothing later depends on that answer.

## Where the answer comes from

| option | why not, or why |
|---|---|
| The live layout | Its keeps are its authors'. A tie that is removed beside a concurrent move leaves a shape where the priority order does not: 6,907 times in a half-hour's cut at the peak |
| Cut without the site, and take its edits as overdue | Everything downstream would work as it is. But to answer in 10 s after an hour, cuts must go on unasked, in every partition, so every heal becomes a replay. That needs the whole past since the cut, whatever the budget: volumes in place of the log, and the returning site must fetch them all. Deposits would all be overdue too. Not built |
| A [forecast](a-forecast-of-settlement.md) for each question | 5 s for each minute of the cut |
| Provisional cuts in the rulings, which a second trailing copy follows | Every server would have the same bytes. But a checkpoint of the trailing copy could then not pass them, or must hold both copies. Not built |
| **A forecast that each server keeps up while cuts wait** | Chosen. The trailing lane is idle then, so it costs no more processor time than an ordinary day |

It takes only batches that a ruling depends on, so a late verdict never overrules it. Drags call for no ruling, so the arbiter makes an empty one now and then.

**Exactness.** A forecast keeps 64 MiB of past in memory, and takes an older edit by the last resort. That will do for the activity, but not for a release. So such an edit makes an interim begin again, and read the stragglers first, as a real cut does.
Spilling its past to disk would have avoided that, and doubled what a cut takes there.
My first version cut 5 s behind the newest edit that it held. That may be one which the trailing copy had buffered, far ahead of a slow site's unread batches, and it would then have begun again for ever. It goes by what it has read.

**One state.** Servers begin their interims at different moments, so their cuts fall differently, and a corrected slot has its cut's bound for a version. The digest covers that, a release's file is named by it, and a sister ship is seeded from it.
I thought of agreeing on the exported values alone, and of having the leader hand its file round, which checks a copy and not a computation. Instead each server gives every keep one version, and drops the empty slots. The simulator fails on any two that then differ.

## A copy's `sync`

A copy has its authors' keeps until corrections come, and those come only from committed cuts.

| option | why not, or why |
|---|---|
| Promise edits and verdicts only | A script would read a wrong coordinate just after `synced` |
| Release provisional corrections in rulings | All copies would show them. But the trailing copy must then remember each one, to supersede it at the heal, and so must every rebuild after a fork. Not built |
| Read from the server's snapshot until the next request | A script that waits for a colleague's edit would wait for ever |
| **The server gives the keeps, and reads go by them** | Chosen. They merge by version, so later edits show. The copy asks for a whole `sync` behind the script's back, and drops them when that ends |

Edits at first went by the copy's own keeps, so a `move` by 1 took a shape that `get` had just given at 110 to 11, and a `freeze` held it at 10.

| option | why not, or why |
|---|---|
| Merge the keeps for good | The heal corrects a slot only where settlement differs from the authors. A foreseen keep that turns out wrong would stay |
| Author on a clone, and apply the edit | Exact, and each edit would cost a clone of the ship. Not built |
| **Borrow the keeps for the edit, and give back each slot that it has not taken** | Chosen. The cost goes by the number of keeps. `authoring/tests/loans.rs` compares the result with the clone's |

## Telling the maker

Comparing the release with the present layout would blame the site for all that colleagues did meanwhile. An interim of the release and the returning edits alone would be exact, and costs a replay of the whole cut for each release.
So the arbiter reads the absent site's batches from the log, applies them to the release as any copy would, and lists what differs both there and in the settled layout.
That missed a shape which the returning site had moved by a tie that was removed later, since the removal's keep holds it. So the settled keeps are taken too. A correction that has another cause can thus add a shape to the list, if it has changed anyway.

## Figures

The development build on 32 cores at a load of 140 to 320, so these say only that the time does not grow with the cut. They are single runs, on the full ship, with three sites of one server at 3,000 edits a second.

| seconds | no cut, no edits | 1 to 3 minutes into a cut | 8 to 10 minutes in |
|---|--:|--:|--:|
| `bom` | 19 | 20 | 18 |
| `export` | 7 | 13 | 18 |
| `problems` | 3 | 9 | 9 |
| `backup create` | | 22 | 7 |
| `release create` | 19 | refused after 69 | 58 |

Both releases in the cut were of a part, among drags that kept making problems, which a release waits for. A server with an interim held about 0.4 GB more than the one that was cut off. After the heal all 1.6 million edits had one digest.
With six sites of three and a small layout, a release took 2.5 s, and papers 1.2 to 2.4. A command named the absent site after 1.1 s. An hour's cut, and an idle machine, were not tried.

## After an hour

A full ship had 7.2 million edits in a cut, which is an hour of two sites' peak, played in 15 minutes. This is the development build at a load of 100 to 160, where a command's threads give way to all others. So the figures to trust are processor seconds at the server that was asked, with nobody editing.

| | at the start of a cut | after the hour | elapsed, after the hour |
|---|--:|--:|--:|
| `problems` | 3.8 | 3.6, 5.1 | 3.3, 2.9 |
| `bom` | 6.5 | 3.5 | 2.8 |
| `export` | 0.6 | 2.1 | 4.0 |
| `freeze` | | 1.1 | 1.6 |
| `backup create` | 1.9 | 4.1 | 6.2 |
| `release create` | 13.1 | 13.2, 15.7, 17.7, 13.6 | 14, 30, 12, 19 |

The interim's part is under a second in each. A release costs what it does with no cut: by a profile, over half is the problem list, which the leader works out twice, and a fifth the export's digest. Both are spread over all processors, and here got few. So 10 s for a release is not shown. It has since come to [less than half](what-a-part-costs.md#a-release).
One whose layout had problems took 62 s, and 42 of processor time, at a load of 130. It lists them a third time, and a slow release asks for a further point every 20 s. That is probably the 58 s above too.
The first command of all took 30 s, since the interim had not kept up with four times the peak on that machine.

## A start during the cut

Working through that hour had taken a server's trailing lane 162 s, and a start lost it all.

| option | why not, or why |
|---|---|
| Have commands ask another server | Built, by its lag in the status. But a release needs most of each site, and a rolling restart would leave none |
| Take over a peer's interim | It would serve an empty disk too, and not a site that lost power. Not built |
| **Store it after every 200,000 edits** | Built. Its volumes are written once each, and the rest is one more checkpoint, of 20 MB here |

A stored interim has noted the rulings up to one, and is good only for a trailing copy at exactly that one. So it is named after the ruling, and the trailing copy is saved with it. That also spares the start a search of the whole log for rulings.
After 3.9 million edits, which had taken the lane 120 s, a server was killed. Its next answer took the lane 4.6 s. The stored interim was 148 MB, and is dropped when the disk cannot spare that twice over.

The start itself still reads the whole log to index it: 14 and 15 s of processor time in these two runs.

## What the simulator found

Of the first 400 seeds, seven failed, all in the checker: it had never seen a layout in the middle of an import, and left out hidden checks.
Packing the log then failed one seed in 200, whose limit on the index went by the size of the files. It now goes by the log as it was written, which it limits too.

Seed 1405000052 found a wrong answer. Two of a site's three servers were replaced while they were cut off, took each other for the site, and answered without the other two sites, lacking what their successors had saved. A whole `sync` hears of the change from another site.

| option | result |
|---|---|
| Most of the voters must answer too, at whatever site | The first fix. It adds no message, but every voter that answers may know no better |
| They must be witnesses too | A server on an empty disk becomes one on the word of its two neighbours, who were cut off as well |
| **Wait for a ruling that was made after the question** | Chosen. It follows every change, and rests on nothing but the rule for voting. It costs a round of consensus for each answer, beside the round of reports |

**A wrong guess.** I expected the gap to need a voter that held the change and never heard that it was committed, and a whole `sync` to have it too. I staged that, by making servers deaf at each step of the ruling. The successors saved nothing: a site that is being rebuilt serves only once the change is over, and by then a majority of another site knows.
What does show it is a voter that forgets. One that took part comes back on an empty disk, catches up from its two neighbours who were cut off, and makes the fifth of nine. That is `replaced_servers_give_no_answer_without_a_site_though_most_voters_know_no_better`.
