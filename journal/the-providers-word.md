# The provider's word

**Found by** models that read the sign-in code. Both were known issues.

## A sign-in that outlasted it

**How it showed.** Somebody who was disabled at the OpenID provider could read and edit for up to 12 hours. Loft asked only at sign-in.

| option | verdict |
|---|---|
| Short sign-ins | Everybody is sent to the provider in the middle of their work, and scripts stop |
| Back-channel logout | The provider must reach the cluster, and it tells of a logout, which disabling need not be |
| The tab renews its token | The rule would rest on every client, and a cut-off site that cannot reach the provider would stop |
| **The cluster keeps the refresh token, and uses it** | Chosen |

**Fix.** The register keeps each user's latest refresh token, outside what a backup takes. The arbiter uses it whenever the provider's last answer has run out,
and at least every five minutes. `invalid_grant` ends all that user's sign-ins, and no token that an administrator made. Any other failure ends nothing. A
sign-in at a cut-off site is recorded at the heal.

**Cost.** One call to the provider and one change of the register for each signed-in user every five minutes. A provider that ends a refresh token for another
reason, such as a logout there or a rotation whose answer was lost, signs its user out too. Unsaved edits are kept. An account has a new optional field.

**Still open.** A sign-in with no refresh token [has been mended since](bugs/a-sign-in-with-no-refresh-token.md).
`a_sign_in_outlasts_a_new_refresh_token_that_never_arrives` is expected to fail: a provider says `invalid_grant` both of a token that it has replaced and of a disabled
person's. After a lost answer one of the two must be misjudged, and signing in again is the lesser harm.

**Checked by a second model.** The lost answer holds: any answer can be lost after the provider has acted, and the next refusal is then the same for both people. The missing refresh token is no proof.
Loft could ask for the user's details with the access token while that lasts, or send a tab to the provider with `prompt=none`, or sign such people in for less time. Each has a cost, so the 12 hours are a choice.

**What a model tester found in my first version.** A server that restarted while it was cut off forgot the token that it had yet to record, so it now keeps that in its folder.
Removing the provider for a moment dropped every token, and they now wait. A refusal with `access_denied` ended nothing. An answer after 10 s was lost with its new token, so a
renewal now waits 60 s. It also saw that a user whose sign-ins have been ended gets a new one that lasts at least as long, even if `--expires` has been lowered.
[That is mended](bugs/a-sign-in-that-lasted-the-old-time.md).

**Tests.** `crates/loft/tests/cluster/provider.rs`, against a mock. No hosted provider has been tried.

## The first sign-in

**How it showed.** Whoever had a user's verified address before that user first signed in got the user, even an administrator.

**No full fix is possible.** The administrator gave Loft an address and nothing else. Of the heir to that address, the provider says just what it would have said of
its first owner, with a `sub` that Loft has never seen. So a rule either lets both in or neither.

| option | verdict |
|---|---|
| Neither, for everybody | Each of 400 people needs a command, which also shuts out all who were added under an earlier release |
| Let an address count for 30 days | Stored users have no date, and it shuts out those who start late |
| Neither, for an administrator | Built first. It broke the manual's own steps: add an administrator, who then signs in |
| **The same, from a week after the appointment** | Chosen. They are few, and can take everything |

**Fix.** An address claims an administrator only in the week after another gave the role. Those from earlier releases have no date, so none claims them. The refusal gives the `sub` for `loft user link`.

**Tests.** `an_address_claims_an_administrator_only_if_…`. For an editor, `whoever_inherits_an_address_…` is expected to fail.
