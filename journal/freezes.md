# Freezes

**Problem.** Once a block is in the shop, its drawing must not change. A release records a state but guards nothing, and a lock is one
constraint on one attribute. Edits come from copies that are offline or at another site, so a check where the edit is made is not enough.

## What holds a value

| option | result |
|---|---|
| A lock on every attribute | Locks clash with the constraints inside the block, and with concurrent ones. In a model, a third of freezes failed |
| **Pins**, wishes that outrank every write, with no verdict | A concurrent one-way constraint still moves a pinned value. A third failed again |
| Pins with a verdict, and a definition barred if all that it could compute is held | Built. None of the model's 7,383 freezes had a value changed, and 231 lost a shape |

Deletions stay final, since every copy relies on that. So a concurrent one is a breach, which is reported and can be mended.

The solver already ranks wishes, so a pin is a wish in a **tier** above all writes, and the reference solver needed only a test for barring.
Tiers are local numbers, worked out from the set of freezes. Only freezes and pending thaws are stored. With none, snapshots, patches and digests are the same bytes as before.

A pending freeze pins at once, but bars nothing: otherwise a freeze that is then rejected would have cost a colleague a definition.
In a ruling, definitions are judged before freezes. Each freeze's verdict bears on the next, so the arbiter tries them on a clone (70 ms on 250,000 shapes).

## The model's two faults

**Two thaws at once.** A thaw must write the pinned values, or writes that the pins hid would spring back. The later of two thaws then overwrote
work done after the earlier. A thaw now gets a verdict, and writes only when it is accepted. The second is rejected and does nothing.
It also shrank to 18 bytes, since the values are in the freeze. The price is that a site which is cut off cannot thaw.

**Rounding.** A pin turns round the constraints between it and its old source. A midpoint or a gear that has rounded does not give its inputs back, so freezing moved things.
Now all terms of such a constraint are pinned, and pins rank in the order that values flow, so it never turns. In 17,792 random freezes and thaws nothing moved.
The price is that a few shapes outside the block are held.

## Mending

The record of lost work has a deleted shape, but only servers keep that, and not for ever. A freeze carries a compressed **blueprint** of its shapes' ids and ties instead, so every copy
can name a breach and mend it alone. Breaches are worked out when read, so they cannot be dismissed, missed or go stale. Mending makes the shapes again, with a **part** freeze that joins the first.

## Rights and levels

A node sends each copy a `Permit`: its user, whether that is an administrator, and the level. The copy and the node's intake run the same checks on it.
The owner is the user of the freeze's writer, so intake needs no layout. An edit that intake forbids is handed back to its author.

An export carries no freezes, since an owner means nothing in another cluster, and importing a file must not let one user freeze in another's name.

## Wrong guesses

- **A copy that has not heard the level can use its own.** It then made freezes that a level 5 cluster had to hand back. An unknown level counts as 5.
- **A thaw's writes are like any other.** They closed the thawer's own entries for lost work. They now have a part number that no other write has.
- **Only the listed attributes need pins.** A laptop could add a new attribute to a frozen shape. That is now pinned as absent.
- **Every tie in a mending can skip barring.** Two mendings at once then moved a frozen value (seed 2,300,000,270). Only ties whose terms are all pinned skip it.
- **A pin leaves no trace.** It leaves its attribute a cell, which a snapshot does not keep, and the digest read an absent attribute differently with one. A scrub took that
  for damaged memory (seed 2,300,001,982).

## Cost

`cargo run --release -p loft-bench --bin freezing -- 250000 50000`, in milliseconds of one thread, on 32 cores at a load of about 100. Ranges are of two runs.

| of 250,000 shapes | make | encode | merge | judge | the edit | memory | a thaw's verdict |
|---|--:|--:|--:|--:|--:|--:|--:|
| 50,000 | 690 to 1,090 | 50 to 70 | 140 to 270 | 510 to 800 | 1.7 MB | 31 MB | 250 |
| 200,000 | 3,070 | 170 | 960 | 2,350 | 4.3 MB | 110 MB | 1,340 |

| µs to make, and to merge, on free shapes | move | set | define |
|---|---|---|---|
| before; with 50,000 frozen | 13.8, 7.5; 14.2, 7.6 | 4.0, 1.4; 4.1, 1.5 | 14.0, 6.0; 14.8, 5.9 |
| before; with 200,000 frozen | 1.7, 0.2; 1.9, 0.2 | 3.4, 0.5; 3.6, 0.5 | 10.6, 5.4; 10.8, 5.8 |

`loft freeze` of 50,003 shapes took 2.2 to 2.8 s with its verdict, and `loft thaw` 1.4 to 1.9 s: nine servers, 80 ms between sites, all on that loaded machine.
Other verdicts wait while the arbiter judges a freeze.

With no freeze, the full ship has the same heap (127 MB) and snapshot (4.86 MB) as just before freezes were added. Merging a set took a median of 0.9 to 1.3 µs before,
and 0.9 to 1.5 after, in three runs each. The machine was too loaded for that to show a small cost.
