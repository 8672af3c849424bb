# A verdict on a shape whose deletion was unsaved

**Found by** the simulator, in seed 2990015937.

**How it showed.** A clone printed a colleague's verdict a second time at a reload. Any copy could: the clone only kept its edits unsaved for long.

**Cause.** The copy had an unsaved deletion of a shape when the colleague's constraint on it came, so its layout never held that constraint. The colleague's writer was then retired, and came back.
The reloaded layout had a constraint that was in neither the old one nor its sight, and that looked new. Only constraints that an unsaved edit removed by name were allowed for.

**Fix.** So are those on a shape that an unsaved edit deletes.

**Test.** `nor_if_it_came_after_an_unsaved_deletion_of_its_shape`. **Cost:** a colleague's acceptance is not told if it comes only inside a reload, on a shape that this copy is deleting. It is not told for any other removed constraint either.
