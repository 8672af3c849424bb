# What cannot move

**Problem.** Two edits that claim one identity [both move](an-identity-for-neither.md). Three cases were left, each with a test that was expected to fail.
The first edit had left the annals, and kept its identity. It had been settled, and its names stayed in force though it was rejected in its new place. Or the edits were so large that no place was left.

We looked for one refusal that would end all three, and there is none. Each side is a legal edit that a cut-off site must save, and no server need ever see both before it says `saved`.
A limit on size would have to be near 100,000 ops for every server's side to fit, and an honest paste may have four million. So there are three rules, all of level 8. Only the chosen options were built.

## The first has left the past

| option | why not |
|---|---|
| Keep every making edit while anything that it made is alive | A second copy of the layout, on every server, against a modified client |
| Rename the shapes where they stand | The annals name the old identity, so every replay would have to rename too |
| Make them again from the layout as it is | The values then depend on the step at which the second came. The judge and the model could not agree with settlement |
| Let the first keep it, and void only the edits that may have seen the second | An offline laptop may have, at any later time. The shape could never be edited again |
| **Delete what stands in the second's claim, and tell its maker** | Chosen. A deletion commutes, any editor may make one, and the `ousted` entry has the piece that brings it back |

The second moves as ever, and leaves graves for the work that meant it. It must move even if the first's shape has been deleted, or a stale write to that would land on it.
Honest clones often share a time and must not move for that, so the trailing copy now keeps each remembered edit's claim beside its print. Where it remembers neither, an edit from before the horizon always moves.

**What I had wrong.**

- An ousted lock sprang back. The second edit was belated, so the replay took all within its span for its own work, and never had the lock. A burial from before the horizon now stays out of the annals.
- The entry first had a key of work, which any colleague's name of that priority closes. It has a key of its own kind.
- The ousting counted as a belated edit of that writer, and the simulator then took the first edit for belated too.

## Names that are withdrawn

An edit that only defines gives up a colleague's write if it is accepted. When it moves, those writes are watched again, unless an edit in the annals has named, replaced or restored them. Its new place is such an edit, if it is accepted there.

My first version looked for the writes among the annals' edits. Seed 613 of settlement's own check then had a false notice: the write had been replaced in an earlier chapter, which a server need not have.
So the chapter notes the watched and lost writes that such an edit takes, which is exact, and works for a write that is older than the annals. It costs one write's size for each that an honest definition names.

That left two faults. A loss that was dismissed before the edit came is told once more. And a loss that 8 MiB of newer ones had pushed out of the trailing copy's memory is not noted, so it stays closed.
Both came from telling a loss afresh. Now the record keeps the entry, out of every inbox, with the edits whose names hide it. Writes and dismissals go on closing it there.
When the last of those edits moves, it is shown again to whoever still had it open. A larger memory would only have moved the bound, and would not have known of the dismissal.

## No place left

A writer's microsecond has 16 million identities, and any number of edits can claim them.

| option | why not |
|---|---|
| The first free place, as a last resort | It depends on order. The judge and settlement could give one place to different edits, which is the wrong landing again |
| Move to an earlier time | The edit may name what was made a microsecond before |
| Move to another writer, in settlement alone | Servers take no edit that names a writer which their ledger lacks |
| Leave it out, and tell its author | Built first. It is honest, but the edit is still lost |
| **Have a server save it again under a writer of its own** | Chosen |

That had been turned down for needing a further stage in `sync`. Sequels have since brought the stage, so it is a list in the trailing checkpoint, which servers read as they do the ledger's.
The writer follows from the edit without its start, so every server makes the same bytes. A `sync` that waits for the record goes back once if its cut has found such an edit. A watcher's `sync` did not wait for the record, and by reading could end before the edit showed.
It now waits too, while a doubt is open or once a fork is known. Twins always raise a doubt, and a layout that has had none pays nothing.

## In the simulator

Of 1,500 forking seeds, none ousted anything: the modified client sends its sides at once. A build that was not kept had it send them seconds apart, with budgets of 2 to 4 KB.
In 56 of its 300 seeds from 2001702000 an identity was claimed again after its edit had left the past. Eight failed at first.

| seeds | cause |
|---|---|
| 2001702014, 2001702274 | The last two mistakes above, or a dismissed entry. They pass |
| 2001702085, 2001702103, 2001702137, 2001702161, 2001702262 | A notice is missing or false. Not traced |
| 2001702038 | A running copy's store did not load, after patches across the fork. Not traced |

Those six also fail with the ousting switched off, and pass without the late sides. The five get as far as the inboxes, so their layouts equal the replay.

Other changes then moved the seeds' paths, and six of 700 from 2001702000 failed.

All six were faults of the checkers. With these two changes, the same 700 runs pass.

| seeds | cause |
|---|---|
| 2001702330 | The first edit's tie had been removed after the horizon, and before the second edit came. The model ousted it at the horizon all the same, and so undid a move that it had made. Only what still stands is ousted. The model is now told what the cuts had ended |
| The other five | The check of names replayed the first edit in a place to which it never moved, and as belated, since a ruling names only a time. So it had other ties than anybody saw. It now replays what the check of values does |

The slow client is now a family of its own, from seed 2,450,000,000. Its checks ask that each ousted shape and constraint is told, where they had asked it only of receipts.
An identity counts as shared only if it lies in a later edit's first claim, and no longer for its time alone.

Its first seeds found two faults of the system. One was [a deletion before the corrections](bugs/equal-writes-gave-a-false-notice.md#nor-all-that-it-has-cut).
In 2450003030 a review rejected a constraint after the last cut. Only a cut writes the record, and none was due, so the author's inbox lacked that until somebody's next edit. The arbiter now cuts if its trailing copy has rows to write.

That run then lacked a notice, through [a name that rested on the rejected tie](#a-tie-that-is-rejected-late).

**The store that did not load** came again in 2452201126. Its snapshot had two things of one identity. A layout checks an edit's identities only if it is no later than its writer's last, and a copy's snapshot leaves out retired writers.
So the second side of a fork was applied unchecked. An edit of an unknown writer is now checked unless it is later than all that the layout has.

**A second reading of the checkers** found two too loose. The check that an equal write goes with its twin skipped every write of a writer that ever forks, though settlement only doubts those that were cut by the time that it saw the fork.
And nothing refused an `ousted` entry for something that had been removed before the second edit came. Both are now checked.
Seed 2452801211 then asked for the ousting of a deleted shape. Its second side came at level 7, which ousts nothing, and the shape went before the third. What had ended is now taken at the first rival that was cut at level 8.

## A tie that is rejected late

Ana sets A.x, and Ben moves B, which is tied to it. His edit names her write, so it leaves the watch. If the tie is rejected after all that was settled, her value shows again. It could then be overwritten unseen, and she was not told.

| option | why not |
|---|---|
| Watch every write that the rejection makes a source | It misses one that was overwritten before the verdict came, which the plain rule calls lost. It also watches writes that their own authors gave up |
| Watch every write that a colleague has named since the tie was made | Each ordinary change through any tie since then would give a false notice |
| **Replay from the tie's time, and judge the names again** | Chosen. It is the replay that overdue edits have, and only its spared writes are used |

The checkpoint has that time until the next cut, so a server fetches the volumes first and keeps them. It costs one replay for each cut that follows such a verdict.

No replay reaches a name from before the horizon. There the first option applies, to writes that a colleague had named. If the trailing copy has forgotten who named one, it is watched, so the error is a needless notice.
A write that was overwritten before the verdict, and named before the horizon, stays given up. It never showed again, and the colleague who named it had seen it and replaced it.

Seed 2450003030 met that case once feeds were paced, and failed, since the simulator's rule had no word for it. A trace showed the tie in force when the name was settled, the horizon past it at the next cut, and the rejection two rulings later.
The check now excuses such a write only if all four hold: the model gives it up under the rulings before the rejection, the rejected definition was settled and is older than each name, each name is older than a horizon that a ruling had shown, and the write had been overwritten. It is a known issue, with a test in `settlement/tests/lost.rs`.
So the check is looser than it was, and the system is unchanged. A second reader found that it first excused a tie that was rejected on arrival too.
