# Restores ignored a tie's direction

**Who found it.** A tester, with `judge-restore-and-apply-ignore-a-ties-direction`.

**How it showed.** A tie had changed from one-way to two-way, and a restore or an apply found nothing to do.

**The cause.** Ties were matched by their text alone.

**The fix.** `find_same` and `gist_of` also compare what a constraint may adjust.

**The test.** `a_ties_direction_is_restored_and_carried_once` in `crates/difference/tests/releases.rs`.
