# An old tab that was told to sign in

**Found by** a model tester, in an upgrade.

**How it showed.** A tab of 0.2.0 said "You are signed out" and "Sign in again", where it needed a reload.

**Cause.** That page takes every lasting refusal for the end of a sign-in.

**Fix.** It shows the server's words first, and those now say to reload. The heading cannot be changed, so the changelog has the step too.
A refusal that passes would have had it say **Offline**, but an old `loft client` would then dial for a minute before it gave up.

**Test.** `only_an_older_copy_is_told_to_reload`.
