# What only the provider or the browser knows

**Found by** the models that built sign-in, which wrote these down as limits.

**Fixed.** With `--by-username`, whoever chose an administrator's name at the provider got that user at its first sign-in. OpenID Connect does not
promise that `preferred_username` is anybody's own, so it now claims no administrator, who needs `loft user link`. The test is `a_user_name_claims_no_administrator`.

**Still open.** Each has a test that is expected to fail.

| what happens | what was considered | test |
|---|---|---|
| An address that passes to another person before its user's first sign-in takes the user along | The provider says the same of the heir as of the owner, so no check can tell. Asking for `loft user link` for everybody would end sign-in by address, which 0.2.0 promises | `whoever_inherits_an_address_…` in `crates/access/src/link.rs` |
| Somebody who is disabled at the provider stays signed in until the sign-in expires | Loft would have to keep refresh tokens and ask again, or take back-channel logouts. Both are new features, and a cut-off site must go on taking tokens. Neither was tried | `tests/faults/open/a-sign-in-outlasts-the-providers-word.py` |
| **Sign out** misses a tab with a pasted token at another node's address | Revoking the token would end scripts that use it. `Clear-Site-Data` from each node would also wipe unsaved edits. A frame at another site gets separate storage. None was tried | `signing out is expected to miss…` in `web/tests/access.test.ts` |
