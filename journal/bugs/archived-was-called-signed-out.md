# An archived layout was reported as a sign-out

**Found by.** A tester, with `archiving-is-reported-as-signing-out`.

**How it showed.** The client printed `signed_out`, though its token worked.

**Cause.** Every lasting refusal had that name.

**Fix.** This one is `not_saving`, with its cause.

**Test.** `a_client_of_an_archived_layout_is_not_saving_and_is_still_signed_in`. It was written with the fix: the script is what failed first.

**Cost.** None.
