# Keeping the edits of both clones

**Problem.** An edit was acknowledged by its number. To see it, I gave two real clients of release 0.1.0 the same random
bytes, and so one writer. Each made a shape, set it and defined a constraint on it. With one offline, or both at once at two sites
60 ms apart, both printed `saved` three times, and one shape was gone. [The first design](forks.md) had only made copies agree on the loss.

## Options

Only the last two were built.

| option | why not |
|---|---|
| A writer belongs to one server, connection or site | Resending through another would need agreement first, on the path of an edit. Intersecting majorities do not help: of three servers, two that hold different edits cannot tell which the dead third acknowledged. |
| Fresh randomness for each edit | A clone cannot know when to draw a new writer, and a writer for each edit grows without bound. |
| A hash chain through a writer's edits | It proves a match only at the writer's last edit. A copied folder is far behind that, and so is a clone that returns late. |
| Servers make the loser again under a new writer | Its shapes change identity, so colleagues' edits to them must be made again too. |
| The copy asks the layout, and makes again what is lacking | Chosen for a clone that comes second. It costs others nothing. |
| The trailing copy keeps both, with their identities | Chosen for clones that are saved at once. The audit then spreads that as before. |

Two observations made it small. Only an edit that makes something is harmed by being applied twice. And a layout shows whether any
other edit is lacking: a write is, exactly if the attribute has an older one. So `Layout::trace` serves the copy and the trailing copy alike,
with no history. What it cannot tell is a shape that was never made from one that was deleted. The trailing copy remembers recent
creations for that. A running copy knows that it has a twin, and makes the shape again. A folder may be a harmless old copy, so its
edit is handed back as `unconfirmed`, and never called saved.

An identical duplicate costs what it did: a number at the server, and a comparison of bytes in the copy.

## Numbers

Dev profile, 32-core EPYC at a load of 50 to 125, single runs, three sites of one server, a nearly empty layout.

| | 0.1.0 | now |
|---|---|---|
| a clone returns from offline, until its `sync` ends | 0.2 s, shape lost | 1.3 s, both shapes |
| both edit at once, until their `sync`s end | 1.7 s, shape lost | 1.8 s, both shapes |
| a clone's folder, opened after its twin went on, with one bit of the last entry flipped | entry dropped, exit status 0 | refused and left as it is |
| one byte of a label changed in a server's live layout | "the digests are equal" | named and mended |

## What went wrong

- **I expected the audits to go.** If live layouts applied both sides, nothing would need mending. But a patch tells "deleted"
  from "not seen" by each writer's last time, and that is false after a fork. The doubts, audits and reloads stay, and the code grew.
- **The simulator's clones tie far more often than I guessed.** A copy whose clock is behind the layout counts on from the layout's time,
  and so does its twin. The later edit is set aside behind empty ops. Most losses that seeds found came from ties: an
  edit saved behind a displaced one that it named, a last edit that matched by chance, an identity renamed that had been set aside, and a
  twin's rejection taken for one's own.
- **The trailing copy judged an overdue edit as it came,** while the shape that it named was still in the buffer, and so dropped it as outranked.
- **Two clones of one folder made the same edits again under one new writer, but skipped different ones,** and so forked it. Each unbroken run now has its own.
- **I handed back every edit behind an unconfirmed one.** An honest copied folder then kept back edits that nobody had saved. They are now sent.
- **A saved edit vouched for all before it in the queue.** That is false for a browser, whose store has several tabs' edits. Found by reading.
- **A handed-back edit left the journal before those that named it,** so the next run called them saved. It now stays until they have gone.
- **A relay dropped a clone's edits by number only at the head of its queue.** The rest waited behind another writer's, and were saved alone.
- **Two folders began again at different edits, and gave a later run one new writer.** Its edits made the same shapes but named different
  ones. The trailing copy kept both under one identity, and no snapshot of that layout would load. A new writer now depends on all that is
  made again before it, and an edit whose identity is taken is set aside. Hashing a run's later edits too would stop clones with a common
  beginning from forking their new writer, but would always make that beginning twice. I did not build that.

## Journals and live layouts

A seal after each entry cannot show that a file was cut short, and a second sync would double the wait. So the journal's head holds
the synced length, overwritten after each sync and synced by the next. Any version of it that reaches the disk is true.

Live layouts never hold the same edits under load, so they cannot be compared with each other. Each is compared with its own trailing
copy plus the log, which is an audit without a doubt. The trailing copies' digests are the vote that says whether to trust that.
