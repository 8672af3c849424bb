# Posts, which carry comments and branches

## The problem

Comments and branches are named data beside the shapes. Both must be journalled offline, shown across a site during a cut, mended, backed up, and signed by a user whom nodes vouch for.
Neither may change a release's digest. Edits already have all of that, and it took most of this project's faults to get there.

## Options

| carrier | what it has | what it lacks | outcome |
|---|---|---|---|
| the browser, as saved views | nothing to build | sharing | rejected |
| the register, as users and releases | agreement, backups | any write offline or in a minority | rejected |
| the record, as closings of inbox entries | rides on edits; copies hold only what they follow | it shows only after settlement, which a cut stops | rejected |
| a store of its own, followed by topic | costs other copies nothing | a second journal, feed, patch, scrub and backup | rejected |
| hidden shapes | everything | every export, query, count and problem would have to skip them | rejected |
| **a part of the layout's state** | everything | every copy holds the bytes | chosen |

None of the others was built. A release's digest is that of its export, so it needed no change. The state's digest covers posts, which is how the scrub mends them. With none, it and snapshots are byte for byte what they were.

## A set, and not a map

The first sketch was a map in which the last write wins. That needs a tombstone for every name ever deleted, so deleting would never give room back.
A post is instead made and ended as a check is, by identity, and the table of writers tells "ended" from "not yet seen". Forks, twins and handed-back edits then needed one line each.
Two concurrent posts may share a name, and readers take the newer. The model has posts too, so the simulator's oracle checks them. The first 400 seeds passed.

## Who wrote it

A writer's number already names its user. But turning that into a name takes a server, and comments are read offline. So a comment's name ends in its user's, and the node checks that as it does a freeze's owner.
The op that ends a post repeats the name, and does nothing if it is wrong. So a relay, which has no layout, can check rights too.

Comments and branches have separate room, so that no viewer can keep editors from branching.

## Threads

- Each comment repeats its thread's anchor. With the anchor in the first alone, a reply made offline would vanish if that was deleted meanwhile.
- Resolving lists the comments that were seen. Going by time would hide an older offline reply under a newer resolution. Dismissing a mention works alike.
- A mention is found by its reader, in the text. So writing one needs no list of users, and a misspelt name tells nobody.
- A viewer's tab had no journal, so that a former editor's edits would wait. It now shares the one journal under keys of its own, and a promoted viewer's comments are still delivered.

## Cost

An edit without posts meets no new code. These are native, with debug assertions, on a busy machine. Each comment has 16 words and its own open thread.

| comments | snapshot | an editor's first reading | each look for pins | a search |
|---|---|---|---|---|
| 1,000 | +79 kB | 3 ms | 0.1 ms | 0.6 ms |
| 47,523, the limit | +3.7 MB | 275 ms | 1 ms | 36 ms |

A look at first found every open thread's shape, which took 1.6 and 162 ms, five times a second. It now finds 256 in turn. Pins that are in view follow their shapes in every frame.
