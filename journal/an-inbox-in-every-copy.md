# An inbox in every copy

## The problem

Each copy worked out its user's losses from its own layout, and handed that work on in a keepsake: a file in a client folder,
and up to sixteen texts in a browser. Whatever a copy had not seen was never told, so there were lists for each way of not
seeing. A loss in a closed tab reached its sibling only after a reload. Work that one tab had brought back was listed again by
its offline twin. A rejection was a field that the next gesture overwrote.

With the record on the servers, a copy has two sources: the record, and its own provisional findings for when settlement has stopped.

## When a provisional notice shows

A script cannot take back what it has done on `overridden`, so a false notice costs more than a late one.

| option | outcome |
|---|---|
| Show every finding at once | Two people dragging one shape give a finding at each step, and an offline twin finds a loss that the record closed long ago. Rejected on paper |
| Show findings only while the site says that it is cut off | The majority's side is never told so, and its settlement has stopped too. Rejected on paper |
| Wait 1 s for the entry, then ask by a sync, and show the finding if that takes 1 s more | Chosen. A healthy cluster answers first. The same sync, once it ends, withdraws a finding that has no entry |

A cut-off or offline copy skips both waits, and so do rejections and renamings. A finding and its entry have one key, which is
all that "told once" needs. Time was the first idea for withdrawing, but only a sync says that the record has seen the cause.

A provisional loss of a deleted shape had no grave, so its `restore` would have been `null`, and the final entry is not told again.
Holding it back until the heal would hide the worst kind of loss for the whole cut. So the copy takes the grave itself, just before it
applies a deletion that leaves own work unnamed. That is the one place where merging solves early, and only a real loss reaches it.
If the deletion came inside a snapshot, the notice waits for the record.

## Which entries a script hears

The inbox is the user's, but a script that restores on `overridden` must not act on another client's loss. So events are only for
a client's own writers and its folder's, and `inbox` lists the user's. A folder keeps those writers and the keys that it has
printed, a line each. Dismissing what was printed would have needed no file, but would have emptied the user's panel.

## Ids that go to a colleague

Telling is not enough, since the next edit may be in the pipe before the event is read. Refusing that edit makes the result depend on
a millisecond. Following the author's own thing for ever makes `set V9.x` and `get V9.x` disagree for ever. So the old id means the
author's own until the script must have had the chance to hear: it has used the new id, or finished a sync after the event.

I first put `own` on every verdict. Three interface tests failed, which compare a verdict's line between copies, and scripts may do the same.
It is now there only where two people have used the id.

## What failed on the way

- A client whose folder held 1.3 MB of edits never saved them. The node closes a connection with over 128 KiB waiting, unless the
  message is a sync, and the request to follow came just behind the edits. Sending it first would not have helped the `More` that
  answers each page, so inbox requests have a window of their own.
- A sync may be answered on either of a copy's connections, but pages come on one. A following copy now takes the answer only from
  its first. So that changing places cannot restart a sync for ever, a second change for mere lag waits until that sync has ended.
- Three of 500 simulated seeds never ended a sync, once copies followed their inboxes. A very small page took no row, and asked for more.

## Work offline

A new tab delivers whatever waits in the browser, and so sent what another tab was holding back. Keeping the choice in storage would
have outlived a reload, which the manual says sends the edits. Putting every open tab offline takes away a way of working that people
use. So only a tab that opens meanwhile joins, by a shared lock that ends with its last holder, even in a crash. A page on plain HTTP
beyond loopback has no locks, and behaves as before.
