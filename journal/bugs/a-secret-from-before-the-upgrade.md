# A secret from before the upgrade

**Found by** the model tester `tab`, who was asked to break [signing out at every address](signing-out-at-every-address.md).

**How it showed.** A browser that had signed in at two nodes under 0.2.0, and signed out at one after the upgrade, stayed signed in at the other.

**Cause.** 0.2.0 did not store which cluster a secret is for, so the page looked for no sign-out. It then recorded the one that it had missed as seen.

**Fix.** Such a secret is older than any sign-out that can be heard of. Once the node has named the cluster, the page forgets it if there has been one.

**Test.** "signing out reaches a secret that an earlier release stored", in `web/tests/access.test.ts`.
