# A backup's unseen work was not what its author saw

**Found by** testers, in three forms.

| | how it showed | cause |
|---|---|---|
| 1 | A tank was frozen, and a pump was then tied to it, both `unseen`. Publishing those from a backup moved the tank, and froze it there | A shelved freeze kept only its shapes, and is made after all else |
| 2 | A write that a freeze had held back took effect, if its author then thawed | The backup takes a thaw at once, and the branch had the write |
| 3 | Over 8 MiB of one user's work went live, without the edits that it rests on | All went into one step, and a refusal fell back on applying the edits. So did any edit that had a post beside its moves, as a publication has |

**The first fix was withdrawn for a wrong test.** It wrote each freeze's values where its pins end. `the_last_sites_backup_has_the_edits_that_it_saved_unseen` then gave 0 and 50 for 7 and 57.
That test writes a shape while its thaw has no verdict, so the write is held, and freezes it again. The author sees 0 and 50, and so does the healed cluster.
It also had a race: in 9 of 45 runs with pauses its edits were plainly saved, and no branch was due. It now stops the surviving server while the lost edit is made, and checks that each save is `unseen`.

## Freezes

| option | |
|---|---|
| Lay the freeze in its place | Publishing is one edit, and a ruling judges its definitions before its freezes |
| Write every pin where the freeze ends | Misses a tie that is made and removed meanwhile, whose keep notes the wrong place. A block's freeze would also add millions of writes to an ordinary hand-back |
| Write every pin before each removal too | Pins times removals |
| **Try the parts on a clone, and write back only the pins that have strayed** | Built (`branch/src/pins.rs`). It costs a clone, and only if some edit freezes or thaws. Steps keep their form |

A seeded test mixes freezes and thaws into random edits, and compares what is published with the author's layout. Each rule below came from a seed that the rules before it failed.

| seed | rule |
|--:|---|
| 154 | A write to a frozen shape is left out. It may add an attribute, which has no pin, and which the thaw takes away |
| 165 | A thaw writes all its pins, even those that show. That decides which term of a sum gives way later |
| 4,939 | The keep of a held attribute ranks at its removal, so it is written there |
| 6,040 | Pins that still stray are written again, while they get fewer. With `A.x = 3 * C.x`, pins of 12.5 and 4.167 went into one `set`. There `C.x` won, as the source, and the shape was frozen at 12.501 |
| 158 | But not at a thaw. The author's thaw wrote each once, and a second write changes which term of a sum gives way later |
| 17,971 | A thaw's pins are written one by one. In one `set`, a pin that followed another shape ranked below all the sources, and the wrong term of a later sum gave way by 7 mm |

We first took 6,040 for a limit that a live freeze has too. Printing the published requests showed otherwise.

Two faults outlasted those rules.

**Seed 13,031.** A frozen term of a sum gave way in the trial by less than a micrometre, so its pin seemed not to have strayed, and the term that gave way for the author stayed.
Values were the wrong thing to compare. The plan is greedy, so the trial has the author's plan exactly when no pin follows a source that has none. A pin now also strays if it is the first on the way from such a source
(`Layout::first_followers`). Only the first is written, so a block that hangs on one free shape costs one write. All of 60,000 seeds pass.

**A thaw of over 1,000 pins** went into one `set`, for fear that each single write would solve the whole group again. Nobody had measured that, and it does not. They are now written one by one.
These times are for freezing boxes in a random order, thawing, shelving, comparing twice and publishing, once each, in the test profile on a busy machine:

| ties | 2,000 boxes | 8,000 | 20,000 |
|---|--:|--:|--:|
| a chain of gaps | 0.3 s | | 3.6 s |
| a random tree of gaps | 0.3 s | | 7.0 s |
| a chain of sums | 0.3 s | 1.3 s | |
| a random tree of sums | 0.4 s | 2.0 s | |

Publishing still asks before it leaves a tie of a frozen shape, as for any branch.

## Size

A step that does not fit a post is halved until it does, for hand-backs too. The backup makes each post on an empty layout, so the limit of 64 MiB for branches cannot refuse saved work.
The fallback is gone. An edit that has posts beside moves has those made again, and its moves shelved.

**Tests.** `branch/tests/branches/frozen.rs`, and the three on `unseen` in `loft/tests/cluster/past/backups.rs`.
