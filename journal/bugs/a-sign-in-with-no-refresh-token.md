# A sign-in with no refresh token

**Found by** a model that read the code. The manual admitted it.

**How it showed.** Somebody who was disabled at a provider that gives no refresh token stayed in for 12 hours.

**Cause.** There was nothing to ask with, and the sign-in lasted its full time all the same.

**Fix.** A sign-in lasts no longer than the means to ask. If the userinfo route answers at the sign-in, the arbiter asks there with the access token, and the sign-in ends just before that does. Otherwise it lasts 280 s at most.

| option | verdict |
|---|---|
| Five minutes for all of them | Simplest, and nobody could work |
| The tab renews with `prompt=none` | It needs a frame with the provider's cookies, which browsers block, or a page load in the middle of work. It does nothing for `loft client` |

**Test.** `with_no_refresh_token_the_provider_is_asked_with_the_access_token`, and `a_sign_in_that_came_with_no_refresh_token_ends_too`, which was expected to fail.

**Cost.** Such people sign in again about every hour, or every five minutes if there is no userinfo route or the cluster is still at level 8. A provider whose userinfo route answers for disabled people is believed until the access token ends.
