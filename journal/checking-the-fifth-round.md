# Checking proxies, branches and comments from outside

Real clusters of three sites ran under overlapping faults. What clients sent and got was recorded, and judged by a model that shares no code with Loft.
Edit n of each writer sets a counter to n and makes a shape, so every read says which edits it has.

## The promises, and how each was judged

| promise | the record must show |
|---|---|
| An acknowledged edit is saved, once, by proxy too | Its shape is there once at the end, in a restarted server's first answer, and at some site after all are killed and a disk of each is wiped |
| Copies agree, and constraints hold | One digest at every copy and node. The export passes `loft check`, and equals a replay in priority order |
| Own edits show at once, and none before what it rests on | Each read has its author's edits, whole, and all that theirs had seen. None goes back |
| The same definition is rejected everywhere | One of each planted loop or conflict is out, with one reason and blame |
| A cut-off copy loses and reorders nothing | Acknowledgements come in order. Killed, copied and offline folders deliver once |
| `sync`, releases and backups have all that was saved | Each has every edit acknowledged before it was asked for. Backups are restored to see. A release never changes |
| The history lists each edit once; a loser is told | Three servers list the same. Of two unseen writes, the loser hears once |
| Layouts are independent | Two more on the same machines have every saved shape after each `sync` |
| A comment is saved like an edit | Sent again to any node, it is listed once after any `sync` |
| A branch is published once | Three sites publish it together, and some commands are killed. Its shape is made once |
| The activity and taking back work in a cut | A move is listed at most once. Taking it back keeps a later move |
| A follower misses no change | One cursor, taken from server to server, names every new shape |

Not judged here: times, disk budgets, forks, clocks, access, freezes, imports, the editor, and a real loss of power.

## What was wrong

**`sync`, a release and a backup lacked an acknowledged edit, and said nothing.** Two machines of a site saved an edit that no other had yet, and stalled. After 31 s they had been given up, and all three succeeded without it.
The planner's checker had been loosened from two minutes to ten seconds to allow that, and the simulator excused such a `sync`.

| option | against it |
|---|---|
| give up only after the full `replace-after` | a reboot of three minutes gives the same wrong answer |
| acknowledge only what another site has too | a cut-off site must go on saving |
| wait for any one of the two | it may come back with an empty disk |
| **replace them unasked, but `sync` waits until each is back or written off** | two machines that are lost for good need an operator before the next release |

The first is done too. Nothing tells two dead machines from two that saved an edit and stalled, so giving up edits is a person's decision, as it is everywhere else.
It is one test in `copies/sync.rs`, since releases, exports and backups all begin with a `sync`. Both checkers are strict again.

The other two were found by reading.

**Edits that were set aside could take effect twice,** if their branch was published before their copy sent them. A step added to that branch was discarded with it, and the branch stayed open if a later run sent the edits.
Dropping the edits once the branch is published would not do: some may have been saved out of sight. The branch now only shows them.

**An edit on its way through a proxy was said to be nowhere.** A repeated import or publication is made afresh once every server says so. Entrusted edits, and those that wait at a proxy, now count.

## Tests that had been changed

Two scenarios and two tests of imports now keep the proxy out, and so lost their first cases. `scenarios/proxy.rs` has those again.
One scenario shortens the pause between reloads. That hides only a time: a single fork can use up the free reloads, and then takes a minute to mend, while `sync` waits.
The inbox checker and the browser's test of saving elsewhere are stricter than before.

## The result

Six runs had 322 faults, all with TLS and relays, and the judge found nothing. Three had 250,000 shapes and a script of 3,000 edits a second, over thin lines.
One of those came after the last fix. Its machine was overloaded, so it judged only 735 edits, 6 comments and 4 branches. Backups were restored, and changes followed, only on small layouts. No test repeats an import through a proxy from end to end.
