# Which shape a row is for, and who decides a doubt

**Problems.** Three faults of part lists had one cause: Loft decided alone, from too little.

- A pump got a deleted valve's part number, since rows went by id.
- `.5` came back as `0.5` and was written, while a bore of `25` typed over `2.5` was refused with no way round. No list of what spreadsheets do can be right in both directions.
- A cell that was put back after a mistaken import equals its exported value, so it looked untouched, and the user's own import was blamed on "someone".

**Rows name their shape.** `as_exported` ends with the shape's origin, under a mark of the row's id, so that a row whose id was edited does not drag it along. If the layout has had the edit
that made that shape, the row is for that line of shapes or for none. If it never had, the list is from another layout, and goes by id, provided that the kind agrees. That also covers older lists.

A first idea was to call a list foreign if none of its origins is alive. The reported case has one row, and its shape is deleted. A second trap: every layout file's shapes get the same identities, by
their place in the file, so two revisions of one file would swap rows. Lists from files have no origins.

**Doubts are offered.** Whatever is held back by a guess is listed with its reason, and `take` writes it. So a guess that is too wide costs a tick, and the guesses could be widened.
Choices are by cell and not by row: taking a row for its part number would also have put back a colleague's newer label. After a tick the editor compares again, since tied cells can follow.

**Not chosen.** Asking the history whether the importer made the newer value would need a server, and would still not say what they mean now.

**What broke.** `loft release verify` checks a list by exporting it again from the release's layout file, which has no origins, so every list failed. Leaving origins out of a release's lists would have kept
the fault there. They are passed over in the comparison instead: they say nothing that is built from.
