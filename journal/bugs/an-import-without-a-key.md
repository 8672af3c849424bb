# An import that was repeated without a key

**Found by** the model tester `t-ops`. [An earlier entry](an-import-that-died-with-its-server.md) left it open.

**How it showed.** The answer to an import was lost, and the caller repeated it, as the manual says. A part list then replaced a colleague's later
value, and a drawing with `again=true` was added a second time.

**A retry cannot be told from a new request.** Take two runs. In one, a proxy drops the answer and the caller sends the request again. In the other,
the caller gets the answer and wants the import once more. The server receives the same bytes in both, at the same times and on the same
connections, since a proxy keeps its own. So it does the same in both, and is wrong in one. All that can be chosen is which.

| rule for the same request again | the retry | the new request |
|---|---|---|
| It is new, as in 0.2.0 | loses a colleague's work, untold | works |
| It is new, and both people are told | still replaces the work, and the colleague may be away | works |
| It is a repeat for some minutes | loses work if it is late, as after a restart of the caller | works only if it is slow |
| It is a repeat, and gets 200 | works | does nothing, untold |
| **It is a repeat, and gets 409** | changes nothing, and learns that it was imported | changes nothing, and is told to give a `key` |

**Fix.** The last, which is the only one where nothing is lost and nobody is misled. It breaks a program that sends the very same request twice on purpose,
and the changelog has the step. These still work with no key: a first copy with `again=true`, copies at different places, a list that has changed or that
matches the layout, and a list that was previewed afresh. Dropping the record on an answer, with its own race, is gone.

**My first version counted shapes.** It took a repeat that would add fewer than the last try for one whose page had been deleted. A model tester showed that wrong both ways: a deleted page was
refused, and one of Loft's own was added beside what was left of it. The plan now says whether it overlaps the layout, and a drawing that changed nothing is recorded too. The tester also
showed that a fingerprint recurs when the values do, so it now counts its user's writers. The tests are `each_page_that_…`, `a_repeat_adds_no_page_…` and `a_list_is_imported_again_after_…`.

That left an import which had been deleted whole: see [a repeat after a deletion](a-repeat-after-a-deletion.md).

**Cost.** A part list over HTTP needs the arbiter, and takes a place among the 1,000 imports that are remembered.

**Tests.** `a_repeat_without_a_key_adds_nothing_after_its_answer_was_lost` and `a_repeated_list_replaces_no_later_value_…`, in `crates/api/tests/api/importing.rs`.
