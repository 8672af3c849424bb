# A new client id ended all checks

**Found by** a model tester.

**How it showed.** After `loft user provider` with another `--client-id`, somebody who was then disabled stayed in for 12 hours. Removing the provider, or changing the issuer, did the same.

**Cause.** A grant from another provider waited, in case that was set again, and its sign-ins went on meanwhile.

**Fix.** Such a grant ends its sign-ins. The command does that before it returns, 32 users to a change, and the arbiter does it for a grant that comes later from a site that was cut off.

| option | verdict |
|---|---|
| End them in the change that sets the provider | A change holds 256 KiB, which is under a thousand accounts, and it misses the late grant |
| A tag of the provider in each token | One write, but nodes of 0.6.0 would go on making tokens without it |

**Test.** `another_client_id_or_issuer_or_none_ends_every_sign_in_and_no_other_token`. It replaces a test that a sign-in is checked again once its provider is back.

**Cost.** Everybody signs in again after such a change, and fetches the layout again. A new client secret or `--expires` ends nothing.
