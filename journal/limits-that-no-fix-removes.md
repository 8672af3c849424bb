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

Only a visit between the hosts tells the histories apart. One at each sign-in would miss the same hosts: A may be down then, or out of reach behind the proxy. So the page says which hosts it has reached, and visits a node's once that answers.
