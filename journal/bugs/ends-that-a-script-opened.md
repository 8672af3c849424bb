# Ends that a script opened

**Found by** the project itself: the manual said so at 0.2.0.

**How it showed.** A script deleted a tank that imported piping was tied to. The open end was on no list, and a release went through.

**Cause.** Only a mount tells such an end from one that was always open, and only the editor wrote mounts before a deletion.

**Fix.** That code moved to `crates/layout/src/mounts.rs`. The client, and so the library, and the HTTP API write the mounts in the same edit as the deletion.
If the two together are refused, the request is tried alone, so a refusal still numbers the script's own items.

**What I weighed.** Writing them inside every deletion would also reach undo, which must give back exactly the earlier export.

**Tests.** `an_end_that_a_script_opens_by_a_deletion_is_listed` with a real client, and `an_end_that_a_deletion_opens_is_listed` for the API. They replace a test that called the layout directly.
A deleter who has not seen the tie [writes no mount](an-end-that-was-tied-during-a-deletion.md).

**Cost.** Such a pipe gains a text attribute, and its open end holds up a release until it is mended or accepted.
