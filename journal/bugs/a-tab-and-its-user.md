# Whose tab is it?

## Problem

The browser had one secret. A tab's connection kept the one that it opened with, but each request read the stored one again. After Eve's link
was opened beside Ann's tab, that tab still said Ann, and its release was recorded under Eve. Signing out removed the stored secret, which
open connections never looked at.

## Options

| option | verdict |
|---|---|
| One user for the browser, and other tabs follow a new sign-in | Opening a link would take Ann's tab from her in the middle of her work. Not built. |
| Hold the secret in the tab's memory | Mends the release, but a reload, which a change of role does unasked, makes the tab Eve's. |
| Hold it in the tab's session storage | A browser restores that with a closed tab, and signing out cannot reach it. A pasted token is not revoked, so the tab would come back signed in. |
| The browser keeps a secret for each user, and the tab only its user's number | Built. Signing out removes them all, and the other tabs hear of that from the storage event. |

A secret is stored only once the cluster has taken it, so a wrong link signs nobody out.

Storage belongs to an address. A tab that was opened at another site's node with a pasted token is out of reach of signing out, and only the
cluster could end it, by revoking a token that may be in use elsewhere. [A later entry](signing-out-at-every-address.md) returns to that.

## The dialog that said all was saved

Opening a modal dialog takes the focus, and a box commits its text on losing it. The dialog thus made the very edit that its text, written a moment
earlier, denied. Whatever speaks of unsaved work, or leaves the page, now first commits the box and waits for the worker's count.

## Double clicks

A list is drawn again between the two clicks, so the second lands on the next row's button. Disabling the clicked button does not help, as it is gone by then,
and a question before each removal would have to be added to every list. One listener on the window drops a repeated click, unless it is on the
same control and that is outside all lists, forms and dialogs. It also stops a double click from opening a dialog and closing it by its backdrop.
