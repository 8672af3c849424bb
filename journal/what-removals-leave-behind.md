# What removals leave behind

**The problem.** A layout keeps nothing of what has been removed, but two things in a browser need to tell "removed" from "never came":

- A tab that [joins two sides](two-sides-in-one-stored-copy.md) of its stored copy. One side has a shape, and the other has not, and has retired its maker.
- A tab that finds an edit in its journal, when the servers' last edit of that writer is a later one that was sent and never stored. A clone of the tab would look the same, and then the edit was never saved.

Both went by a list of the 4,096 newest removed identities, and of each writer's last, for 4,096 writers. Past that, the first showed a deleted shape, and the second handed back a saved edit.

## The join

It needs one time for each writer: how far this side has had it. That cannot be left to the other side, whose snapshot does not say which batch an identity came in, and no node is there to ask.

| option | outcome |
|---|---|
| Snapshots list every writer | Exact, but most rows say nothing: what a writer made, and still stands, is on both sides |
| List a retired writer until every site has had its retirement | Bounded while no site is missing. A stored side can be older than that, and it needs a new report between servers. Not built |
| Take what is too old to tell for deleted | Hides old offline work that only one side has saved |
| **Keep each writer's last removed identity for good** | Chosen. It is exact, needs no new form or level, and deletes the guess for what was too old |

**The cost.** A copy's snapshot now grows with a layout's age, by 16 bytes for each run of a client that made something which has been removed. A checkpoint already had about 100 for every run. These are single runs of an optimized test build on a busy machine, of a layout with nothing else in it:

| such runs | bytes | making the snapshot | loading it |
|--:|--:|--:|--:|
| 10,000 | 0.16 MB | 5 ms | 3 ms |
| 100,000 | 1.6 MB | 7 ms | 36 ms |
| 1,000,000 | 16 MB | 79 ms | 288 ms |

If each of 400 people has one such run a day, that is 100,000 a year. An edit's path gets shorter, since dropping the oldest writer searched all 4,096.

**A second fault.** The mending of a fork replaced a server's layout by one that was rebuilt from the trailing copy, which has no such list. So any fork emptied it. It is now carried over. Test: `a_mended_layout_still_knows_what_has_been_removed`.

## The journal's last edits

The same rule ends the case of over 4,096 writers. But two cases stayed, in which the row that would help had given way to a later one of its writer:

- The unstored edits made something, and that has been removed too.
- The journal's edit only wrote to a shape, which has been deleted, and so has something that its maker made later. This had not been listed, and is the likelier: a tab that is closed during a drag.

**Why the tab cannot decide alone.** Take a run that stores edit 5, sends 5 and 6, and crashes. Take another that stores 5 and crashes before it leaves, while a clone saves another 5 and 6. Once all that they made is gone, the journal and the servers' state differ only in the print of 6, which neither journal has.
So either no edit may get ahead of the journal, or the servers must keep something about 5.

| option | outcome |
|---|---|
| Store every edit before it is sent | [A flush on each drag's path](from-hand-to-screen.md), and a browser whose storage hangs stops saving. Sending after a timeout brings the fault back |
| The same, only for edits that make something | The hang again, and it leaves the second case. Each step of a drag on a branch makes a post |
| Take a new writer whenever the journal is behind | That is a new connection during each drag |
| Call an edit saved if it was sent on a live connection | A clone believes its connection live. That trades a needless question for a false `saved` |
| Take a shape for deleted if something later of its maker's was | An unmended fork looks the same, so a clone's write could be dropped untold |
| Each edit carries the prints of the edits that the journal may end with | Exact. About 6 bytes on each step of a drag |
| An edit says that the journal may end with the one before it, and layouts keep two such for each writer | Exact. 32 bytes in every snapshot for every run of a tab, for good |
| **The same, kept in the servers' table of writers** | Chosen. It alone was built |

**How it works.** A store takes all that is unstored, and the next begins only when it has ended. So at any moment the journal on disk ends with one of two edits: the end of the last store that succeeded, or of the one under way.
The edit after such an end names a slot, 0 or 1, in two spare bits above its writer. Whoever counts that edit has the print of the one before it at hand, and puts half of it in that slot of the writer's `Last`. That reaches the next run in `Reached`, and an edit that is proved saved vouches for all before it.
A slot only ever holds the print of an edit that has been saved, so a clone cannot mislead it, short of a collision in 32 bits.

The slots lie above the number in one varint, as the print lies above the time. So a row without any is level 7's byte for byte, and ledgers, patches, relays and stored copies needed no new form. Only the mark waits for level 8.

**Wrong guesses.** I first wrote this off as too large, since I expected a new table in the ledger, a message for relays and a decoding of each edit. The two spare places made it about 100 lines.
The first build had one bit, and kept the last two ends. But a browser reports a failed write as done, so that edits go on, and two failures pushed out the end that was on disk. The copy now hears of a failure, and picks the slot.

**The cost.** A marked edit has the same length or one byte more. A drag stores four times a second, so about that many of its steps are marked. A row of the table of writers has 8 more bytes in memory, and a tab's row about 17 more when stored. No times were measured.

**What it leaves alone.** An old *copy* of a journal can be any distance behind, as can a second tab's that read the first one's entries while that ran. Those go by the list of removals, [as before](bugs/saved-because-it-changed-nothing.md), and so does everything at level 7.

**Tests.** `so_does_what_one_side_has_deleted_of_a_writer_that_only_it_has_retired` and `an_edit_is_found_saved_however_much_has_been_removed_since` now go to 30,000 writers.
`wherever_a_drag_crashes_and_however_its_storage_lags_or_fails_no_saved_step_is_handed_back` tries 500 histories, `a_clones_journal_vouches_for_no_edit_of_ones_own` is its converse, and `servers_and_relays_vouch_for_the_end_of_a_journal_that_they_are_ahead_of` runs real nodes.
