# An API that was weaker than its manual

**Found by** the model tester `files`, and by a model that held the documents against each other.

| how it showed | cause | fix |
|---|---|---|
| Headers past the limit got 431 with no body, and so did a request that was not HTTP, with 400 | hyper answers those itself, and has no hook | The connection recognises that answer as it is written, and writes a JSON refusal instead |
| An export over HTTP could lack another site's saved edits, where the command waits | `sync` was off by default, as for any read | It is on for an export |
| Releases, backups and writers refused `after` and `sync`, which the manual allowed on any read | Those routes never took them | They do |

The documents already agreed again on the reasons for refusals, the kinds of problem, the limit on requests, and that no request holds up a verdict.

Raising hyper's limit and checking the size in a route was simpler, but only moves the bare answer to a larger size.

**Cost.** An export at a cut-off site gets 504 unless it has `sync=false`. The refusal depends on the form of hyper's answer, which a test holds.

**Tests.** `a_request_that_cannot_be_read_is_refused_in_json` in `crates/link`, and `every_read_can_wait_…` in `crates/loft/tests/cluster/api.rs`.
