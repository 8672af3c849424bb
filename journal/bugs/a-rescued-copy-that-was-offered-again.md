# A rescued copy that was offered again

**Found by** a browser test, in one run of about 135. A tab that was reloaded after **I have the file** offered a held copy again.

**Cause.** A held copy is named after where its feed ends, and the name is all that marks it as dealt with. The lost copy also stays in the store as a [side](../two-sides-in-one-stored-copy.md), and a side took every stretch of feed that followed from it.
A cluster that has gone back is behind the lost copy, so all of its new feed followed. The side grew, got a new name, and was held and offered at every load. It also mixed the rulings of two histories.

That needs the new snapshot to have no more rulings than the lost copy. In the test, the restart's own rulings nearly always put it ahead. After a real loss of hours it would be far behind, so this was the usual case and no race.

**How it was found.** By reading, and then by printing each step's vector. A first test, which only added an edit and a reload, passed on the old program. Slowed by the printing it failed three times of three, with 15 rulings against 15 or 16.
Five synced edits before the loss do the same. The first guess was a late write by the old tab's worker. Nothing pointed to that, and IndexedDB orders such a write before the new tab's read. The one failed run left no vectors, so it is only likely that this was its cause.

| option | verdict |
|---|---|
| Drop the side once the user has the file | Each reload before that would still hold another copy |
| Note the vector of each copy that has ended | It changes what a browser stores, and the side would still mix two histories |
| A side takes no stretch that the newest takes | The newest can take a stretch and not its acknowledged edits, which rest on the side's |
| **A side's feed ends with the last stretch that the newest lacks any of** | Chosen. Together they have what they had before |

**Tests.** `a_side_is_not_held_anew_when_the_cluster_goes_on_without_it`, and "a kept layout that the cluster has gone back from", which now loses more and edits again.
