# Own edits that stay out of sight

Three known issues were worked through again, in search of one rule: a client keeps each saved edit until its stored copy has it, and shows it meanwhile. The options were judged by reading the code. None was built.

## Two tabs on two sides of a cut

A new tab no longer replaces a stored copy that has saved edits which its node lacks. It still does if the other tab has only watched so far, and so does a running tab that needs a snapshot.

| option | against it |
|---|---|
| Showing the kept edits on the other side's snapshot | They would show without what they rest on, against promise 3 |
| Keeping both snapshots, and merging them by a patch | A copy's snapshot leaves out retired writers. A merge then takes what one side has deleted for something that it has not seen, and brings it back. Snapshots would have to list every writer |
| Asking for the feed since the stored snapshot | The node has that for minutes only, and a fold may be newer than the cut |
| A new tab insists on all that is stored while another is open | Somebody who opens a tab to get news, after their site has died, would get none |

## A new run on a cloned folder with no stored copy

Edits that are still in its journal [now show](unseen-edits-behind-a-twins.md). The others are neither in the folder nor at the server, so the run could only wait. The server cannot tell it from an honest run that sent edits by two ways, which promise 5 lets in.

## Edits that are set aside, with no stored copy

They cannot show without their grounds. The editor and `loft client` do save them on a `set-aside-…` branch. Depositing them as well would call edits saved that their own author cannot see. If the site were then lost, they would take effect in part, where today a person decides.
