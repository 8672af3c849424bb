# Three notices that were wrong

## A write that was not its user's last

A laptop writes 5, the same user's desk writes 6, a colleague knowingly writes 7, and then the laptop comes back. The layout has only the 7, so the 5 was called lost. The simulator excused that order, in 1.3% of seeds.

| option | why not, or why |
|---|---|
| Keep each user's last write of each attribute | Exact for ever, but it grows with attributes times users, outlives deletions, and costs every write of a wide move an insertion |
| Ask the history, which lasts 400 days | It may have gaps, and differs between servers. The record must be a function of the cuts |
| **Read the annals** | Chosen. An overdue edit already has them read from its time on, for the replay |

Nothing is read unless an overdue write is open and outranked, and a chapter's edits are decoded only if its notes have that attribute.

What stays is a write from before the annals, whose successor has left them too. Two pasts that differ only in who wrote the 6 then leave every server in the same state, so no rule can tell them apart without
the first option. Such an entry was already marked as not sure. The simulator's pasts are a few kilobytes, so it still meets this, and allows exactly it: the rule must hold without the dropped edits.

## Two equal writes

Ana and Ben both write 1, and Cy later writes 2. Only Ben's write was a source for Cy, so Ana's is unnamed and does not show. That is what the rule says, and the model in which it was chosen gives the same:
Cy's edit names Ben's write alone, and Ana's is lost. Cy's edit has the same bytes if he never had Ana's, and then she must be told, since her value went by an edit that had not seen it. The test now states both.

## A winner behind a removal

The winner is traced by the flow at the end of the cut, and a write after a removal can turn the flow behind it.

| option | why not, or why |
|---|---|
| Note all sources at each removal | A walk for each removal, so cutting a comb from a long spine is quadratic |
| Note only the source that the keep ranks at | Free, and exact on a chain. It misses a turn in the newer term of a sum |
| **Replay the cut, and walk at those removals alone** | Chosen. It costs a clone, but only when a write is lost, no colleague has been found, and something newer stands behind a removal on its way |

One turn can hide another, and a replay for each would be slow for a chain that is peeled link by link. Such keeps all rank at one wish, so one replay traces every removal of that wish.

Reading the code showed two more forms. The old trace kept the older ops of a turned flow, and so could blame a bystander whose constraint lay on the new way. And a long cut dropped its notes of removals at
each step, so after a partition the remover was named.

## The first notice, again

We looked for a way to close what stays, and built none.

To be right, a server must be able to answer "did this user write this attribute after that time?" for any user and any attribute, even of a deleted shape. A "no" must give a notice, and a "yes" must not. Any set of
such pairs can lie behind one and the same layout, so the answers take at least a bit for each pair, and pairs keep coming while the layout stays the same size. No server with a disk budget can hold them. Nor can it keep
them only for users who have a copy away, since a stored copy can begin a new writer offline. So every design has a horizon, and beyond it errs one way or the other. A needless notice is the safe way.

| to move the horizon | against |
|---|---|
| A bounded table in memory, filled from dropped volumes | It would pass the simulator, whose pasts are tiny. A real server's annals already reach further than such a table could |
| A topic of the record | It gets a sixteenth of the budget, and takes that from graves |
| Sorted runs on disk, merged so that each pair is there once | The furthest reach, but a new kind of volume to merge inside cuts, copy and mend |

## A second reader's check

Somebody who had written none of this tried to refute it, by looking for anywhere else that the answer could be kept.

| attempt | why it fails |
|---|---|
| Let the laptop say it | It has been away since before the desk wrote, so its edit has the same bytes in both pasts |
| Let the desk say it | It may never run again, and it keeps no past |
| Let the colleague's edit say whose write it displaced | It does, by naming it. But that edit leaves the annals too, and a slot that kept its names would grow by a user at each turn |
| Filter when an inbox is read, from the history, so that the record stays a function of the cuts | That answers the objection in the first table, and moves the horizon. The history forgets as well |
| Keep pairs for living shapes only | "Pairs keep coming" then no longer holds: they are bounded by attributes times users. For the ship's 500,000 positions and 400 people that is 200 million times, and a deleted shape still gets the false notice |
| Use each writer's last time, which servers have | It shows that a user made no edit at all since, and so only confirms true notices |
| Refuse an edit from beyond the horizon | That loses work to save a notice |
| Tell nobody beyond the horizon | If a third person wrote the 6, the 5 is lost and nobody hears of it |

The argument stands, in this form. Create, write and delete *n* shapes, each written either by Ann's desk or by a third person, while her laptop holds an earlier write to each. The 2^*n* pasts end in one layout, and each calls for
a different inbox. So servers with fewer than *n* bits confuse two of them, and *n* has no bound. It proves that there is a horizon, and not that it must be the annals': the tables above would move it, at their costs.

The scenario now plays both pasts, and holds that beyond the horizon each gives a notice that is not `sure`.
