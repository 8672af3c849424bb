# Taking back an import took every server past its memory

**Found by** a model tester, with a script that stood in for machines of 3 GB.

**How it showed.** Taking back the import of 250,000 shapes took each server from 0.55 to 4.7 GB, where 2 are documented. The edit was in the log, so all died again at every start.

**Cause.** Settlement kept all that an edit ends as parsed values, several times over: a grave for each shape with every tie as a request, a row for each tie of each grave,
and two records of each shape and constraint. The allocator then added what one thread had freed to what the next one took.

**Fix.** Those lists are held as they are stored (`Encoded`), and what is seldom looked up stays so until it is. The bytes on disk are the same, so a log that has such an edit opens.
A server that grows fast gives its free pages back at once. [The design note](../what-one-edit-may-take.md) has the numbers.

**Tests.** `crates/bench/tests/heavy.rs` counts the heap for each shape. Before, a deletion took 14,000 bytes.

**Cost.** The activity decodes a deletion's records each time that it goes through them. A server reads its own size ten times a second.
