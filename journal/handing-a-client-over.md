# Handing a client over

**The problem.** After an upgrade, a running `loft client` starts the new program and passes its input on. 0.5.0 passed nothing else, and two scripts showed what that costs.

- A script and a colleague each made a shape `V`, and the script was told `renamed`. After the upgrade it deleted `V`, and the colleague's shape went. The old program synced before it left, and any sync ended the old meaning of an id. The new one then took every notice in the folder for heeded.
- A client with no folder had 20 moves under way. A colleague's edit used an op of the new level, so it could not read the feed, and a copy that is not live sends nothing. It would not leave with unsaved edits, and could not save them. All 20 were lost when it ended.

**The rule.** A hand-over is a restart that forgets nothing, and saving never depends on reading the feed.

## What is handed over

| option | outcome |
|---|---|
| wait until all is saved, as before | It may never be. That was the bug |
| a temporary folder | The new program would go on with a journal and a stored copy that nobody asked for: an fsync for each edit, and the layout on a disk. A killed pair would leave it behind. A real folder also lacks the requests' ids |
| **the first line of the new program's input** | Chosen. There is no file. It has named fields, so the next release can add some |

The line has the journal's records if there is no folder, the memos, the renamed ids with those that are heeded, and each request's `id` with what has been printed of its edit. Tickets start again in the new copy, so a request is found by its writer and number.
The records always have the copy's vector, even with no edits. Otherwise the new copy could open at a server that lacks an edit which was called saved.

The new program does not give up opening after 60 s while its script is there, since it may hold the only copy of some edits.

## A copy that cannot read

Such a copy already dials for [deposits](a-site-that-saves-by-proxy.md), and every server answered that it could serve it. A server now takes the deposits of a program that is below the cluster's level. That needed no new message, so it also works for 0.5.0, which then has nothing unsaved and hands over.

Sending an old copy a feed without the new ops was rejected: it would show a wrong layout.

## What 0.5.0 cannot say

It leaves no trace of whether its script has synced since a `renamed`. Either guess deletes the wrong shape for some script. So the new program refuses an id that anything of its user's has lost, until the script syncs or uses the new id. It knows that it goes on for 0.5.0 by a parent with the same arguments. That check can go with level 7.

The ids of the requests that 0.5.0 had under way with a folder are gone. Those edits are `saved` as `restored`.

## Wrong guesses

A restart seemed to report every edit in the journal. The test lost its `saved` events in 2 of 20 runs on a busy machine: a copy learns of edits that are saved already from the welcome, before it is ready, and opening dropped all events until then. That is right for a new run, whose script never asked. They are now kept for the requests that were handed over, and a test holds the new program back until the site has saved.

`LOFT_LEVEL` seemed enough to test this. But one build reads all of its own ops at any level, so it never fails on the feed. The tests hold edits back with a site that has no majority, and only the released program shows the other case.
