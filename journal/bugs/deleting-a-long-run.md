# Deleting a long run

**The problem.** A removal's keep ranks just above the wish at whose step its attribute was taken, and finding that wish
walks upstream. A review timed batches on chains of 10,000 links (optimised build with assertions, a loaded shared machine, one run each):

| one edit | before | after |
|---|---|---|
| delete a rigid chain from its far end: author / trailing copy | 1.3 s / 1.2 s | 98 ms / 16 ms |
| delete a chain that is not rigid from its far end | 10.6 s / 12.3 s | 102 ms / 38 ms |
| list what was overridden in a move of all of that chain | 6.3 s | 21 ms |

The cost was the square of the length, and every server's trailing copy paid it.

**The choice.** A removal whose keep stands just above that wish changes no attribute's answer, so answers are remembered until
any other change. That starts only after 200,000 steps without one, which leaves single removals on the path that they had.
Reordering the deletes at the author was not tried: it would not help the list of overridden attributes. A batch that alternates
deep removals with writes still walks upstream for each removal.

**A wrong turn in the same review.** An overdue removal of a lock can move shapes, if something was attached to the locked
group meanwhile: its keep ranks at the removal's old priority, below the newer definition. Ranking it at the cut stopped that, but
would also outrank the same laptop's next edit, which is usually to move what it has just unlocked. The result
without the change is the one that priority order gives, so it stays, and a test holds the laptop's move.
