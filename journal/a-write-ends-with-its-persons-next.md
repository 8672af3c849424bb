# A write ends with its person's next

**The problem.** 5,000 short runs each set one value, eight at a time. A thousand runs cost the server 0.9, 1.8, 3.8, 9.2 and 25 s, `sync` took 22 s, and memory grew by 200 MB. Runs that lost nothing cost the same throughout.

The rule speaks of users, and the trailing copy knew only writers. So each unnamed write listed one later write of every other writer, for the record to pick its user's from. Every run is a writer. A write was added to each list, after a search of that list.

| option | for and against |
|---|---|
| Keep no lists for writes that are lost already | Ends that script. One long cut, or many equal writes that all show, would still be cubic |
| One list for each attribute | Linear memory, but each loss still gives a row for each later writer, so a long cut gives a square of rows |
| **The trailing copy knows who is one person** | Chosen. A writer's top bits are its user, so a person is a range of writers. A write ends its person's earlier one, and there is no list |

We had taken the ignorance for a matter of layers. It cost one dependency, on a crate that has none of ours.

**That was not enough.** Each run with the cluster's secret is a person, so a shape can still have thousands of unnamed writes, and three things walked them:

- Each write searched its shape's. Past eight, they now lie in a tree by writer.
- Each cut read every open write of a shape that had been stirred. Equal writes that were made apart all show, and stay open. They are now filed by value, and one is read for all.
- Each cut with a loss added up the sizes of all lost writes, to find where to trim. The sum is now kept. A write's size was `size_of`, which decided what a cut forgot and so was a rule. It is now the constant that it was in 0.5.0.

Writes looked at, and bytes added to the checkpoint, in the first and the fourth 500 runs:

| | level 7's lists | level 8 |
|---|--:|--:|
| ten a cut | 114,600 and 789,600; 0.6 and 4.0 MB | under 50,000; under 0.1 MB |
| two a cut, all of one value | 68,395 and 443,500; 0.3 and 2.2 MB | the same bounds |
| all in one cut | 128,712 and 877,212; 0.6 and 4.4 MB | the same bounds |

The searches of the lists come on top of the first column. On a loaded machine, the script's fifth thousand now costs 2.6 s, `sync` is immediate, and the server has 30 MB.

A cut of level 7 keeps the lists, since it opens and closes an entry where level 8 writes none, and servers must have one record. The first cut of level 8 frees those of lost writes.

## Lines

The same sweep of seeds had false and missing notices on shapes that had come back. The rule there was a list of events: a write to a returned shape sent a row for its origin, which closed what was open just then.

| order | what happened |
|---|---|
| The user writes a shape, then its double, and then the first is deleted | Told if the deletion came in a later cut, and not if in the same |
| The later write comes after its own shape's deletion | The layout no longer knew the origin, so the notice stayed |
| The earlier write is overdue | The row had gone by, so the notice stayed |
| The first of a line is still there, and the user writes its double | The row could not say which was written, so a true notice closed |
| The later write is to the first of the line | No row was sent |

The two checkers did not even agree. The simulator's wanted the later write to follow the deletion, and settlement's did not.

| rule for a write to a deleted shape | against |
|---|---|
| Any later write of its user's on the line replaces it, deleted or not | A double's loss would close while both stand |
| Only one that follows the deletion | Needs each deletion's time, and an overdue deletion changes it. Restoring the entry would overwrite the user's own later value |
| **Any later one, once its shape is gone** | Chosen |

That is worked out from a fact that merges by maximum: each person's last write of each attribute of a line. Only lines that have had a second shape have facts, and the older half goes beyond 65,536, which can only leave a needless notice.
If an overdue edit makes a line's second shape, the annals give the first's writes since.

**Should all inboxes be worked out from such facts?** A review proposed it, since the causes looked many. Traced, the seeds had [few](bugs/a-sweep-of-91000-seeds.md), and ordinary shapes had none. Facts for every attribute would cost each write of a wide move an insertion, and grow with attributes times users.

**One more fact.** A later sweep had a false notice with no fork and no freeze. A colleague had knowingly displaced a write, and a belated removal made it show again. A replay then found it in the layout that it started from, met only a second edit's name for it, and watched it again.
The first name lay before the replay, and beyond the annals. So the trailing copy now notes which edit took each write out of the watch, unless that edit overwrote it, and a replay gives back only what its own edits took. Where the notes do not reach, it errs towards a notice as before.

**The check that was missing.** `convergence/inboxes.rs` has users with two copies, returns, doubles, freezes, mendings, overdue and belated edits, and twins. It holds the real record to the plain rule after every cut, beside a server that restarts for each. A seed takes 12 ms, and a simulated one 220.
By level 7's rules 15 of 2,000 seeds fail, and by level 8's none of 16,000. The simulator and it now share one statement of the rule.
