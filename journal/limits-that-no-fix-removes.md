# Limits that no fix removes

**Found by** the project itself: each was in the manual or the journal at 0.2.0. A model's review listed them as probable limits, and asked for the reason of
each, since one whose reason fails is a bug. The KB numbers are that review's.

| limit | why it stays | what the user gets instead |
|---|---|---|
| The history keeps less than 400 days at peak load (KB11) | 400 days at 3,000 edits a second are 10^11 edits, or about 100 GiB thinned. The default disk budget is 4 GiB. | Every answer says how far it has thinned or forgotten. A larger budget keeps more, and a backup holds the history. |
| A lone server cannot recover from damage (KB48) | No other disk has the bytes. Serving the sound prefix would drop acknowledged edits in silence. | It refuses to start, keeps the damaged folder, and a backup restores. |
| The disk budget is not a bound (KB49) | A site that is cut off must go on saving, and settlement needs all of that: see [settlement that gave up](bugs/settlement-that-gave-up.md). Releases are promised for ever. | Status and an alert name a folder past its budget. A server stops saving while there is still room to settle. |
| An editor can slow the cluster (KB52) | An edit that is slow to solve is a legal edit, and every copy must solve it. A limit by time would give different answers on different machines. | Limits on size and rate, and three forks in an hour bar a user. An administrator can remove the user. |
| Nodes are trusted, and hold the secret (KB57) | Surviving a lying server takes four at a site and signed edits. That is another design, and the brief's faults are crashes and partitions. | A node that is taken out is refused by name. Changing the secret shuts out a stolen one. |
| A backup is not encrypted (KB60) | A key that is kept beside the backup protects nothing, and one that is lost loses the backup. Keys would be a feature. | Only its owner can read the file, and the manual says what it holds. |
| `null` breaks "every active constraint holds" (KB61) | No number satisfies `x := 1 / 0`. Two edits that are each sound can give that together, and both are saved. | The value is `null` on every copy, is on the problem list, and blocks a release. |
| A cut-off copy refuses edits in the end (KB62) | Its memory is finite. | A refusal at once, past a million edits or 256 MiB. Nothing that it took is lost. |
| A browser can lose unsaved edits (KB63) | A page cannot forbid eviction, and showing an edit at once means showing it before any disk has it. | Such an edit was never called saved. The tab says so if its storage is cleared or full. |
| `sync` waits for a site that is cut off (KB64) | That site goes on saving, so nobody else can know all that is saved. | `--no-sync` answers at once, and `loft cluster abandon-site` ends the wait for a site that is gone. |
| Every disk that held an edit is lost, or a disk lies about `fsync` | No copy of the bytes is left, and software cannot see the lie. | Copies that have seen the edit say `stranded`, and can be exported. |
| A client with no folder dies | Its unsaved edits were only in memory, and never acknowledged. | `--dir`. |
| A cut-off node honours a revoked token | It cannot hear, and the brief has it go on working. | Changes to users, releases and the cluster are checked again at the arbiter. |
| An edit can be older than the reach | A finite disk cannot keep an endless past, and a laptop may stay away for ever. | The edit still takes effect alike everywhere, and its author is told. |

## Writers are remembered for ever (KB44)

A folder of any age may resend an edit, and it must take effect once. A server can tell a repeat from a new edit only by the writer's last number.
Dropping the entry after a time would leave two choices for an older edit: apply it, perhaps twice, or refuse it, which loses the offline work that promise 5
keeps. The history cannot stand in, since it is thinned and forgets. So the entry stays, at tens of bytes for each run of a client. Ten runs a day by each of 400
people come to about 1.5 million entries a year.

We count this as a bug all the same, because the brief asks that what is kept for ordering be trimmed, and the table is in memory. Moving old entries to disk would
bound that, but every patch and checkpoint carries them, so it changes three formats. We did not try. `a_checkpoint_does_not_grow_with_retired_writers` is expected to fail.

## A sign-out and a host that it cannot visit

Ann signs out at host A. Kari is signed in at host B, in another domain, and B has never answered this browser since, or is a proxy that no node knows by name. Take two histories: in one Kari used this browser, and in the other her own.
The browser keeps the two hosts' storage apart, so A's page holds the same in both, and the cluster has had the same requests. To end Kari's token in the first is to end it in the second, and any viewer could then sign the whole yard out.

Only a visit between the hosts tells the histories apart. So the page says which hosts it has reached, and visits a node's once that answers.

This holds only if the browser could never reach both hosts at once. We first claimed that a visit at each sign-in would miss the same hosts, and a second reader showed that it need not. If A answered when Kari signed in, B's page could have left a slip for her there, even from behind a proxy. It now does, and that [works both ways](bugs/signing-out-at-every-address.md#word-that-works-both-ways).

## An edit from beyond the reach

Promise 2 would have every offline edit settled in priority order, however old. That takes storage which grows without end, even for three shapes and a program that stores whatever it likes.

A laptop goes offline. The office then plays n rounds. In round i it sets `A.x` to 0, defines and removes `C.x := B.x + k * A.x` with a factor k of its choice, and defines and removes `B.x := C.x`. All values stay 0, so the layout ends alike whatever the factors were.
Now the laptop returns with one edit, `A.x = 1`, which it made just after the start of some round. In priority order, `B.x` ends as that round's factor. The servers did not know the round, and the laptop never heard the factors.
So the servers must be able to give back any of n freely chosen numbers, and two lists of factors cannot leave them with the same bytes. With factors up to a million that is 20 bits a round, and some n exceeds any disk. `a_late_write_can_make_any_removed_formula_matter` plays three rounds.

| way out | why it is none |
|---|---|
| Stop taking edits when the past fills the disk | A laptop that is lost looks like one that is away, so one lost laptop would stop the yard for good |
| Refuse the edit, or put it on a branch | That breaks the promise that offline work is kept, and a cut-off site has called it saved before any cut can say that it is too old. Made again today, it leaves the freed shape at 0 too |
| List the shapes that may be wrong | It places none of them. And an exact list needs the past again, to know which factors were 0, so it would hold every shape that was freed since the edit. The author is told that the edit was too old |

This says that some reach must exist. It does not say that ours is the longest that a disk of its size could give.

A second reading agreed: the count holds for any way of storing, and word for the author travels in snapshots and patches, so it waits for one who is away. Each value that may be off is now [a problem](bugs/a-release-went-ahead-after-a-belated-edit.md).

## One small import at two sites

A cut-off site imports a small file and shows it at once, as 0.5.0's manual promises. It cannot tell whether the other side is doing the same, so both do. People may then move, tie and freeze either set.

After the heal, take two runs with the same bytes. In one, two people each loaded the block that the yard needs once. In the other, each loaded a standard pump set for their own room, and has yet to move it there. With no cut the second would have been refused for its ids, and its author would have dropped it in the first run and renamed it in the second.
Deleting or merging a set is wrong in the second run, and keeping both in silence is wrong in the first. Deleting only a set that nobody has touched fails too: a laptop may hold work on it, which no server can see, and a deletion is final.

So the program asks. Each shape is a `double`, which stops a release until somebody deletes one set or accepts it. That now [holds after either set has been changed](bugs/things-that-only-looked-the-same.md).
A large import differs because it is hidden until its verdict, so nobody has worked on it. Treating a small one so would keep it from a cut-off site until the heal.

A second reading agreed: the two runs differ only in what people meant, and the list keeps both sets out of a release until one of them says.

## A stale mending among edits of level 7

In 0.5.0, a mending can move a value that a colleague has frozen meanwhile, until its verdict. From a layout's first change at level 8, it [cannot](bugs/a-sweep-with-the-new-dice.md#a-stale-mending-moves-a-frozen-value), whichever program made the mending or the freeze.

Before that change, the layout is a set of edits and rulings that a copy of 0.5.0 can hold too, or have stored. Copies with the same edits show the same values, and what a release stored opens with the same values. So a new program must show the moved value there, with its breach.
The only way out is a further edit. The upgrade could make one by itself, which would shorten the time and not end it, since a copy can get the mending first. We do not, because it would change the digest of a layout that nobody has touched.

A second reading agreed for a layout with no edit of level 8, since a copy of 0.5.0 can hold the same edits. It did not for one whose edits of level 8 all found nothing frozen, before a freeze and a mending of level 7 came from offline.
Any of those edits could have said `OneValue`, so every layout's first change at level 8 now does: `nor_after_an_edit_at_level_8_that_found_nothing_frozen`. Opening a layout makes no edit, so its digest stays.
