# A rejection that the twin had heard

**Found by** the simulator (seed 2800019975). The second case was found by reading.

**How it showed.** A clone that came back from offline reported `accepted` for a definition that had been rejected.

**Cause.** A layout drops a rejection at its writer's next edit, which was the twin's. The copy took a definition that was gone without a rejection for accepted, unless it had noticed a twin.
It missed one whose writer was retired, since snapshots leave those out. It would also miss one whose side of a fork was shorter than its own. And it took a place among the latest
removals for proof, though hearing a rejection gives one too.

**Fix.** A definition is accepted if a ruling names it or a layout holds it as judged. One that is gone takes a sync that was asked after it was made, and the servers' word on its writer.
The hello asks about every writer that awaits a verdict, and the answer to a sync names those that have forked. With a twin the verdict is `unknown`.
The grades of suspicion, `note_displaced` and the special sync are gone.

**Cost.** A new message, `Forked`. An honest author whose definition was judged and removed inside one snapshot or patch always waits for a sync to hear so.

The record holds the last 256 forks, so the answer also says from when it is complete. An honest author gets `unknown` too, for a definition that is gone and older than that.

**Tests.** `a_rejection_that_the_clone_has_heard_is_not_taken_for_acceptance_once_their_writer_is_retired` and the two after it.
