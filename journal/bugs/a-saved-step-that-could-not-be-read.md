# A saved step that could not be read

**Found by** a tester, with `access-large-branch-edit-saved-then-unreadable`.

**How it showed.** One `set` of 250,000 long texts on a branch was saved. Every other copy then had only "a step that cannot be read".

**Cause.** Reading stops at 256 MiB of JSON. Saving checked only the deflated size, and a repetitive step deflates by far more than 32 times.

**Fix.** `Step::encode` refuses whatever `decode` would, in size and in date, and the view undoes the step. A higher limit for reading
would let any editor make every tab inflate gigabytes.

**Test.** `a_step_that_could_not_be_read_again_is_refused_and_undone`.

**Cost.** Such an edit must be split.

## Those that 0.4.0 saved

| option | |
|---|---|
| Read any size | 6 MiB of one editor's post would take 6 GiB of every server and tab that opens the branch |
| Read any size if the step is old | A post's date is its author's, so old steps cannot be told from new |
| Parse as it inflates | Passes a test that pads with spaces, and no real step: its bulk is texts, which the parsed step holds too |
| Post it again in pieces | Tabs would show it. But a `set` in halves can settle otherwise, and later steps name what their authors had seen by stamp. Not built |
| **Read any size for one comparison or publication, if an administrator asks** | Built. Nothing stored changes, and the cost falls once on one server |

The question that leaves such a step out says so. Until it is published, views of the branch lack it.

**Tests.** `a_step_of_over_256_mib_is_published_only_on_request`, and `only_an_administrator_has_steps_of_any_size_read`. Their step is padded, since a real one's backup has 4 MB.
That was tried by hand: 0.4.0 replaced 17,000 texts of 16,000 bytes on a branch, and its backup was restored and published.

## Many steps

A limit for each step left the branch unbounded: 64 MiB of posts can inflate to 64 GiB. One reader now takes a branch's steps in order, with 512 MiB for them all, and inflates nothing once that is spent.
What does not fit is left out with a question, alike in every view and comparison, and a new step that would not fit is refused. A step that is too large counts for what was read of it, or the time would be unbounded too.

One limit of 256 MiB for both was simpler, but five drags of 250,000 shapes would pass it. At 1 GiB a tab would run out of memory first.
