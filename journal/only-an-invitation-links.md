# Only an invitation links a person

**Problem.** A user was linked to whoever first signed in with that user's address. Each way in which an address is not a person had its own guard: unverified addresses, providers that
say nothing, the Kelvin sign, administrators after a week, a link that had moved. One had none. An heir to an address gets from the provider exactly the claims that its first owner would.

**Rule.** A name from the provider never selects a user who exists. An administrator names the `sub`, or sends a code that works once. The four grades of name became one `Option`,
which only names a new user.

| option | verdict |
|---|---|
| any token of the user's serves as the invitation | No new object, but a viewer's token for an hour would become an editor's link for good |
| a signed code, stored nowhere | Cannot be used up, or ended |
| **128 random bits, with their hash in the account** | One record, which is already replicated, backed up and changed by compare-and-swap |

**A case found while writing it.** An administrator who opens an invitation to see whether it works would move their own `sub` to the newcomer, and lose their own user. That is refused, and the invitation stays unused.

**A case found by a tester.** The hash was backed up with its account, so a restore made an invitation work again that had been used since, and an old mail gave a stranger an administrator. Backups now leave invitations out, as they do tokens.

**Left.** A link that is mailed to a stale address is used by whoever reads it, within the week. Users who were added and have never signed in need an invitation after the upgrade.
