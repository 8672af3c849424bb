# Signing out of one layout

**Found by** a tester, in Chromium. The last two sections were found by reading.

| how it showed | cause | fix |
|---|---|---|
| After a Ctrl-click in **Layouts…**, **Sign out** signed the user in again | The click left the secret for the tab's next page, which never came | It is left only if the browser has not remembered it, and leaving withdraws it |
| A revocation left other layouts' stored copies | Only the open one's name was erased | A 401 erases all the user's. Opening any layout also erases those on which the role has gone |
| **Sign out** was silent about other layouts' unsaved edits | It asked only its own worker | It looks in their stores, and names them |

**Tests.** `web/tests/leaving.test.ts`, where three were expected failures.

**Left.** A tab at an unrelated host is [still missed](signing-out-at-every-address.md). We found no option beyond those there.

## An image of another edition

Nodes ignore `?EDITION`. So after an upgrade an old tab's chore ran the new WebAssembly, and labelled its memory as the old edition's. Compiling the label into the script would not do, since script and WebAssembly are fetched apart.
A worker now refuses WebAssembly whose `loft-edition` is not its own. The test is "a tab takes no WebAssembly of another edition for its own".

## Signing in

Microsoft Entra turns away ordinary users at `prompt=consent` where an administrator must consent (MicrosoftDocs/entra-docs, issue 652), and gives refresh tokens without it. Other providers need it. An option would leave one of the two broken by default, so Loft knows
Entra by its endpoint's path. Only a mock has been tried: `entra_is_asked_for_a_refresh_token_without_a_prompt_for_consent`.

The seventeenth sign-in at once from one address got 429. It now waits: `a_whole_office_can_begin_to_sign_in_at_once`.
