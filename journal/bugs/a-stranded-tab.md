# A tab that has seen more than its cluster

## Problem

A copy is never served older state than it has seen. If a cluster loses saved edits, say because every folder was put back from a copy, no
server will take that tab again. The tab only said Offline. Its stored edits also carry what they were made on, so every later tab at that
address waited for ever behind its cover, and the only way out was to clear the browser's storage, with the edits in it.

## Options

| option | verdict |
|---|---|
| Send the old edits anyway | They name shapes by identity and are numbered after edits that the cluster has lost. Not built. |
| Offer a download of the copy, as `loft client` advises | Needed, since the tab may hold the only copy of what was lost. But a tab that never opened has no layout to write. |
| Turn each stored edit back into requests by id, and make them as new edits | Built, beside the download. It works from the stored edits alone, and what does not fit can be named. |
| Do that unasked | A site that is merely catching up looks the same, and then the edits would be made with new priorities over colleagues' later work. So the user chooses. |

The edits move to a second store in one transaction, and leave it only when the new ones are stored or saved. A crash in between makes
them twice, which writes the same values again.

## What we got wrong

The first test had the tab make the shape that the cluster then lost, and expected its label to be left out. The shape came back: a journal is
emptied only after a pause, so the saved edit was still in it, and was rightly made again.
