# Every provider refuses in its own words

**Found by** a model that ran a mock with other providers' answers. A disabled person stayed signed in for up to 12 hours, unless the refusal was `invalid_grant` or `access_denied`. Google's users were never checked at all.

**The wrong guess** was that the standard's `invalid_grant` is what providers say. We listed the refusals, and took all else for an outage, so every error that we had not thought of failed open.

| provider | what was read | a refusal |
|---|---|---|
| Keycloak | its source, where a refresh token is validated | `invalid_grant` |
| Dex | `server/refreshhandlers.go` at `01105ace` | `invalid_request`: with 400 for a token that it has dropped, and with **500** when its connector will not refresh the person |
| Microsoft Entra | its table of the token route's errors | also `interaction_required` and `consent_required`. `invalid_client` and `temporarily_unavailable` are not about the person |
| Google | only others' accounts: Pomerium's documents, and an answer that quotes Google's page | `invalid_grant`. It has no `offline_access`. It gives a refresh token for `access_type=offline`, and after the first only with `prompt=consent` |

None was run.

| option | verdict |
|---|---|
| Add Dex's and Entra's words to the list | The next provider fails open again |
| Every 4xx is a refusal, and every 5xx an outage | It was the plan until Dex's source was read: somebody who is removed from its directory gets a 500 |
| Ask again before believing a 500 | It needs a count in the stored grant, and rides out only seconds of an outage |
| **List the errors that are not about the person** | Chosen. An unknown word fails closed. 429, 502 and above, and an answer with no OAuth error, are no answer |

**Cost.** Dex says the same while its directory is down, so such an outage signs people out. They keep their unsaved edits.

A provider that lacks `offline_access` is sent Google's two parameters, since the standard has it ignore what it does not know. Entra's older route is spared the prompt, which turns away all who may not consent for themselves.

Two neighbours went with it. A failing userinfo call now only withholds the name, which a linked user does not need. `expires_in` may be a text.
