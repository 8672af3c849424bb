# Applies and restores that found nothing to do, or did not ask

A tester found all of these. The tests are the last three of `crates/difference/tests/releases.rs`.

| script | cause | fix |
|---|---|---|
| `paper-apply-of-two-parts-carries-nothing` | Both releases' queries were held against each release. After a thaw or a move, each means the block only in its own | Each part is read in its own release. If one's query has lost shapes that the other has, the other's new and deleted shapes count too |
| `paper-thawed-block-hides-a-new-valve` | A restore took in a new shape only if the part's query found it now | It also takes one that is tied to a released shape which the query has lost |
| `paper-apply-and-restore-say-that-way-already` | They went by the query's matches, and a comparison by the part's papers | They go by the papers too |
| the same, `misspelt` | A query that found nothing gave an empty difference | It is refused |
| the same, `by hand` | The sister's like tie under another id was passed over | That is asked about |
| `paper-repeated-apply-undoes-the-sisters-follower` | Only the first ship's sources were remembered as carried | All altered values are |
| `paper-apply-puts-material-beside-Material` | The sister's value was looked up by its exact name | One that differs only in case is asked about, and stays alone |

**Cost.** A sister remembers 19 bytes for each value that an apply ripples, and not only for each source. A bulkhead's 40,000 take 760 KB of its 16 MiB.
