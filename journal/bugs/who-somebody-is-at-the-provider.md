# Who somebody is at the provider

A user was whoever had the address. A leaver's address that was given to a newcomer brought the role with it. And a provider that
never sends `email_verified`, such as Microsoft Entra, could be used only with `--by-username`.

Only the issuer and `sub` are promised to be stable, but an administrator who adds a user knows an address and not a `sub`. So the
name finds the user once, and the link is made then. That is also the migration: an account without a link reads as before.

The hard part is that first time, when the provider does not say whether the address is verified.

| option | outcome |
|---|---|
| Believe it | Where people can set their own address, anybody can take an administrator's account that has not signed in yet. |
| Refuse it | Safe, but every user of such a provider needs a command from an administrator. |
| Recognise Entra by its host or its own claims | It helps one provider, and cannot be tested without it. |
| Believe it if it is also `preferred_username` | Chosen. A sign-in name is unique at its provider, so nobody else can have it while its owner does. |

Anything weaker can still become a new user, where that is allowed, since that takes nothing from anybody. Every refusal shows the
`sub`, for `loft user link`. This has been tried against `oidc-provider` set up to omit the claim, and not against Entra itself.
