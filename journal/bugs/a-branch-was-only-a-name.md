# A branch was only a name

**Found by** testers, with `loft client` and in Chromium.

**How it showed.** A deletion made offline on a branch that was discarded joined a new branch of that name, and was published. A new branch showed
the comments, and so the approval, of an older one. Branches that were started apart under one name merged.

**Cause.** Steps, views and threads all found their branch by its name.

**Fix.** A branch's mark is a hash of its head's identity. Steps, endings and threads carry it. A step whose branch has ended opens that
branch again, with the mark after its name if the name is taken. A thread of 0.4.0 belongs to no branch that was started after it.

The last ending of the name would have been a simpler identity, but two branches that are started apart share it. A folder for
each mark would have hidden branches from nodes of 0.4.0 during an upgrade. The mark is a suffix of the step's name, which those ignore.

**Test.** `a_late_step_stays_out_of_a_new_branch_with_its_name`, `branches_that_are_started_apart_under_one_name_stay_apart`,
`a_new_branch_has_none_of_the_threads_of_an_older_one_with_its_name`.

**Cost.** Each ended branch leaves a post of 0.3 to 1.2 KB. A step that 0.4.0 makes still goes by the name.
