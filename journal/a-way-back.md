# A way back from a lost site

**The problem.** A site was lost, and the other two then restarted. A server that has started cannot tell that its disk is not an older one, so six of nine do not vote, and `abandon-site` needs an arbiter.

| option | |
|---|---|
| Start the lost servers on empty folders | Works, and needs their addresses and machines |
| Force a new set of voters, as etcd does | A second way to change the panel, outside the log. Two uses at once make two clusters |
| **Count the site's silent servers as having answered from empty disks** | Built. Rejoining already ends once all have answered, so it gives up no more than the first option. The site is then abandoned by an ordinary ruling |

Every other server must answer, so the best log that is left is the floor. The word is not stored, and ends once the server votes. It changes no message, so it needs no level.
What can be lost is a ruling that only the lost site and a wiped or rolled-back disk had. The command names that whether or not there is an arbiter, since `--yes` comes before it looks.

## A stranded copy

A copy that saw an edit which was then written off can be served by nobody, and may be the last to have that edit. A tab already made its user download it before reopening. `loft client` only said `stranded`.

It now writes a layout file and reloads, once a `sync` of all sites has succeeded and no node has served it for five seconds more. A branch was the other choice. But a copy keeps no past edits, so the step would be a
difference from the live layout, and would also take back all that colleagues have done since. It reloads by handing over to a new process, as for an upgrade: a copy's vector never goes back, and a new run already puts
unsaved edits on trial.

## A new run, and a reloaded tab

Those replaced a stored copy without a word, if only colleagues' edits were lacking. A tab gave up even its own saved edits so. The difficulty is that a node which lacks some of a stored copy has usually lost nothing: it lags, or a site is away.

| option | |
|---|---|
| Insist on all of it, as on own edits | Not built. A laptop that was carried from a site which is cut off would get no news until that is back, and a reload would no longer be the way out |
| Write the file at every such replacement | Not built. A false alarm after each cut, and 20 s of a tab's time on a real ship |
| Leave it as a [side](two-sides-in-one-stored-copy.md) | Not built. Three newer ones push it out, and only a server can compare vectors across a seal |
| **Hold it, and ask after a sync** | Built. The stored bytes are copied before the replacement, and the copy asks what it asks for edits that are set aside. No new message, so no level |

So the copy does take the new layout before its user is told, but only once the old one is on disk apart, and it drops that only after the file. If holding fails, the stored copy is left as it was.
A new run that gives up its own saved edits now goes the same way, where it wrote a file even if the site had caught up meanwhile.

- My first plan kept a `sync` unanswered until the question was. A server that knows of a missing one does not answer that question, so it would have held up syncs that end today.
- A tab first noted every name that had ended, so as not to hold it again. But a copy that the cluster had all of can lose that later, under the same name. Only one whose file the user has is noted.
- A click on a download says nothing of whether the file was saved, so the user says so.
- A tab that keeps no layout has nothing stored, so it holds itself once it is stranded. In the ten seconds before, it asks before it is left. Holding at the first refusal would store the layout of everybody who meets a node that lags, though they have not chosen that.

## Another cluster

A restored cluster has a new name, and its vectors say nothing of the earlier one's. A browser erased its copies twice over: when its token was refused as another cluster's, and when it opened the new one. A client's folder read its stored copy as damage, and replaced it.
Now both hold them under the new cluster, as lost, and only then drop the old. Comparing digests would spare the file only where nobody had edited since the backup, so it is always given. In a browser it goes to the user with the same number, which a restore keeps, and others' copies wait for them.
A token that a new secret has ended sounds the same, so it no longer erases a browser's copy, though that opens no more until its user signs in. A native client never erased for it.

A folder with unsaved edits was refused before any of that, so the one that had most to lose gave no file. Holding it like the others would take the edits out of the journal, and a mistaken cluster file would then keep them
from a cluster that still runs. So it is still refused, but first writes the file, with the edits that rest on the stored copy. A running client with no folder writes its file when it is refused, and again at its end if it has
unsaved edits. No node tells a stranger its cluster's name, so a new secret also gives that file. With certificates a client hears no refusal, since it hangs up first, so another authority's certificate counts as one.

## Another user's folder

A stored copy's checksums are keyed by its user, whom no file names. So another user's run read it as damage, and replaced it. That is likely after a restore: nobody has a token yet, so the first run uses the cluster's secret.

| option | |
|---|---|
| Name the user in the journal | Not built. It changes a stored format, and helps no folder that exists |
| Move unreadable files aside for whoever can read them | Not built. Damage would be kept for ever, and a user who was added after the backup never returns |
| **Try all 16,383 users on the shortest entry, and have the opener hold it** | Built. It runs only if the opener's own copy does not read, or another's held copy is there |

The opener gets the file. The key was never a secret: the files are not encrypted, and the file has the folder's own permissions. The same holds within one cluster, where a second user had replaced the last copy of lost edits too.

## A certificate that the browser does not trust

A page learns nothing of why a socket or a request failed. So a running tab that kept no layout took a restored cluster for no network.

| option | |
|---|---|
| Hold after some seconds offline | Not built. Every laptop that leaves the network would store a layout which its user has not chosen to keep, and stand still for that |
| Ask before any offline tab is left | Not built. A warning that is nearly always false |
| Update the editor's service worker | Tried in Chromium: a `TypeError`, both for a dead node and for a foreign certificate |
| **Register a service worker whose script no node has** | Built. A `TypeError` for a dead node or a 404, and a `SecurityError` for the certificate |

An offline tab that keeps no layout asks once a second. It sees only its own address, which is also the only one where a held copy would be offered. A captive portal or an expired certificate has it held too, until a node serves it.
A tab that is closed before the restored cluster starts has seen only an outage, and is not held.

The simulator's desks do not hold, so only `copy/tests/transcripts/held.rs` and tests with real processes and browsers run this.
