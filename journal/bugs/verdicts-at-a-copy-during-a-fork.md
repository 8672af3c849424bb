# Verdicts at a copy during a fork

**Found by** the simulator, and by a model that read the known issues. The tests are in `crates/copy/tests/transcripts/twins.rs`.

| how it showed | cause | fix |
|---|---|---|
| An honest client was told `unknown` for constraints that had been accepted and removed (seed 2500015630). | A server that had yet to mend applied its write without the shape, which was on one side of a colleague's fork. The copy took the missing write for proof of a twin, which might have heard a rejection. | A missing write that names a colleague's shape is only a hint. Verdicts wait for a `sync` as before, and `unknown` takes proof. |
| A clone was told `accepted` before any verdict. | It reloaded at a server that had its twin's edit in place of its own, and took the absent definition for accepted and removed. | Absence shows nothing, unless the layout lists the definition among its latest removals. Otherwise the copy asks for a `sync`. |
| An author heard `accepted` twice (seed 2700003394). | Its constraint came back with a mended layout, and seemed new. | An own definition that is no longer awaited has been reported. |

**Cost.** An honest author can wait for every site to hear a verdict. That takes a constraint that was judged, and lost a shape or was removed long ago, all inside one snapshot or patch.

**What I did not do.** A flag of doubt on snapshots and patches would spare that wait. It would have to pass through relays too.
