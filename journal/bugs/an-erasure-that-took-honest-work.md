# An erasure that took honest work

**Found by** a tester of the fix that erases stored copies at a revocation. Three of the four were new with it.

| script | how it showed | cause | fix |
|---|---|---|---|
| `doors-deleting-a-layout-makes-unsaved-work-unreadable` | A laptop's copy was erased, so its unsaved edits could never be read | "No such layout, or no role on it" was taken for a revocation | That erases only a copy without unsaved edits |
| `doors-cut-off-site-erases-an-honest-laptops-copy` | The same, at a site that had not heard of a new role | The same | The same |
| `doors-new-sign-in-shuts-or-erases-kept-layouts` | After a new sign-in, another layout did not open offline. The old, revoked link erased them all | Each layout remembered its own secret | A new secret takes over in all of its user's layouts |
| `doors-removed-user-with-an-expired-token-keeps-the-layout` | A removed user's copy stayed | Expiry was judged before removal | Removal is judged first, and the browser goes by the server's word |

**Cost.** Somebody who loses only a role keeps the copy for as long as it has an unsaved edit. A cut-off site can still erase a copy that has none.
Telling a lost role from a deleted layout would let anybody learn which layouts there are.

**Tests.** `a_deleted_layout_is_erased_from_client_folders_unless_…`, the gate's test of expiry, and "a new sign-in opens every kept layout". They were written with the fix, and the scripts are what failed without it.
