# Saved by the wrong edit

**Found by** the model tester `clients`, on real processes. A model reviewer then listed seven places that recognise "saved".

**How it showed.** `POST edits` answered `saved`, and no server ever had the edit. It took a large import beside it, or the heal
of a partition by a patch. With no fault at all, 4 of about 33,000 creations were lost.

**Cause.** `Live::save` took any `Saved` or `Reached` for its own. The API uses a writer again, so that writer has earlier
edits, and a server tells of those after every snapshot and patch. The request then closed its link, before or just after
sending the draft. So it could also answer before the fsync. `Layout::standing` made it worse: it said `Accepted` whenever it
found no record, even for a definition that had never arrived.

**Fix.** `Sent::weigh` in `wire` is the one judge of what a node's words prove, by the edit's bytes, print or time. Copies and
the API both ask it. The API no longer looks at the welcome's numbers: it sends the draft, and a server that has it already
answers with the writer's last edit. `standing` says `Unknown` until the edit has arrived.

One inference is left. A draft that is sent again after its writer's next edit cannot be shown by its contents, since servers
keep only each writer's last print. The API takes that as saved, because it uses a writer again only once the layout shows the
last draft's number and time.

**Cost.** A repeated draft is decoded once more. There is a new refusal, 409 `displaced`.

**Tests.** `crates/api/tests/api/saving.rs`, against a scripted server; `only_an_edits_own_contents_prove_it_saved`;
`a_definition_that_has_not_arrived_is_not_accepted`.
