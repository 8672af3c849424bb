# A saved step that could not be read

**Found by** a tester, with `access-large-branch-edit-saved-then-unreadable`.

**How it showed.** One `set` of 250,000 long texts on a branch was saved. Every other copy then had only "a step that cannot be read".

**Cause.** Reading stops at 256 MiB of JSON. Saving checked only the deflated size, and a repetitive step deflates by far more than 32 times.

**Fix.** `Step::encode` refuses whatever `decode` would, in size and in date, and the view undoes the step. A higher limit for reading
would let any editor make every tab inflate gigabytes, so a step of that size that 0.4.0 saved is still unreadable.

**Test.** `a_step_that_could_not_be_read_again_is_refused_and_undone`.

**Cost.** Such an edit must be split.

**Left.** Reading any size would let 6 MiB of one editor's post take 6 GiB of a server. A post's date is its author's, so old steps cannot be told from new. The way out is a reading with no limit that only an administrator can ask for.
