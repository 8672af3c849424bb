# A name that was used again

**Found by** the model tester `ops`.

**How it showed.** A cluster lost the release rev-A, and somebody made another of that name. The next backup replaced the only one that had the first. A backup with a user that the cluster had lost was replaced at once.

**Cause.** Releases were compared by their keys, and users not at all.

**Fix.** The new backup must have each release's name and digest, and each user's name, under the same key. Deleted releases and removed users keep those.

**Test.** `a_backup_says_what_it_has_that_a_later_one_lacks`.
