# What fuzzing found

The fuzzer is a seeded mutator in an ordinary test, and not `cargo fuzz`, so that it runs on the stable toolchain with every
`cargo test`. It has no coverage feedback. To make up for that, inputs are lists of pieces (columns, records, messages), so that
one change does not spoil a length or checksum and end the run at the first check. Between 5% and 92% of mutants are accepted,
depending on the target.

One run of 74 million mutants, and some shorter ones before it, found:

| finding | needs | fix |
|---|---|---|
| A manifest whose first segment is near 2^64 overflowed when the folder was opened | wrong contents under a right checksum | counts as damage |
| A vector with 2^64 - 1 rulings overflowed, once in a copy and once in a server | a corrupt server | refused when decoded |
| A trailing checkpoint that names batches nobody has made a server read its own log without end | a corrupt server | counts as stuck |

Nothing that a user or a copy can send broke anything.

One failure was the test's own. An equation of 40 KB with 8,000 terms peaked at 11.5 MB, over a budget of 1 MiB and 256 bytes
a byte. That budget was a guess, the test holds four layouts at once, and equations stop at 64 KiB. It was raised to the
1,024 that the other layout targets have, and the input is kept. A reviewer then measured the densest equations that it could
think of: the peak is in proportion to the length, and 880 bytes a byte at worst (`A.x:=1-1*1-1*1...`), so little of that budget is slack.

## The second set of targets

Imports, backups, the history's files, tokens, presence and relays. The quick set found all three bugs, and none needs less than a
lying server or a file whose checksum was repaired:

- A relay that was told a time near 2^64 overflowed on its next edit. It now saturates.
- A journal record whose rows pointed outside its facts overflowed when joined to the one before.
- One whose facts did not decode made questions fail for good, where a segment would have been dropped and copied again. Both kinds
  of record now end the journal, as a bad checksum does.

A run at 120 times the quick set, with another seed, found nothing more in 23 million mutants, patches included. Presence did not
finish it in the time allowed, and was busy parsing long strings when sampled; three runs of 1.5 million passed.

One hang was the target's own: with a budget under 16 bytes, `tidy` writes empty segments without end. No option gives less than 256 KiB.
