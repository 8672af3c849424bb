# An invitation in the wrong hands

**Found by** a model that read the code. The manual admitted it.

**How it showed.** Ola opened the link that was meant for `kari@yard.example`, and was Kari from then on.

**Cause.** The code alone made the link.

**Fix.** If the user's name has an `@`, the provider must also give that name, but for the case of plain letters. Either alone is [not enough](../only-an-invitation-links.md). A refusal leaves the invitation unused.

**Left.** Of a user who is called `kari`, Loft knows nothing to compare. A confirmation by the administrator is what `loft user link` already is, and demanding it would end invitations for such names. `anybody-can-use-an-invitation` shows that.

**Test.** `an_invitation_for_an_address_is_good_only_with_that_address`.

**Cost.** Somebody whom the provider knows by another address needs `loft user link`.
