# Checks that could not fail

**Found by** a reader of 0.4.0's checkers, who listed what each lets through. [An earlier list](../what-the-checkers-still-allow.md) has the reasons for the rest.

## Mended

| check | what passed | now | shown to fail by |
|---|---|---|---|
| `Time` | An edit that was ahead by less than the rest of the run, and any edit if most of a site's clocks jumped later | Each edit is judged as it is saved, by the clocks so far | `TimeAhead`, of 15 s |
| The disk budget | Any size of volumes, since the limit grew with them | The past may have half of the budget. Only checkpoints and the record may pass it | `KeepWholePast` |
| Freezes | A changed shape, if some other shape had a breach | Each changed shape needs its own breach | Nothing yet: no fault is planted in layouts |
| Five larger model checks | They never ran | They are the lane `models` | Two are mutants themselves |
| Upgrades | One build played both releases | `scripts/test-upgrade` starts from a build of 0.4.0 | Nothing yet |
| Seeds | 600 had become 300 for lost work, and 60 had become 30 for groups | They are back | |

None of the three stricter checks found a fault in the product, in 800 seeds for the first two and 2,000 for the third.
The budget's first version forgot that the record has a budget of its own, and failed seed 3,000,010,549. A stopped server's volumes still pass, since nothing says which are the record's.
The upgrade is not part of CI, since it needs the repository's history.

## Left as they are

| allowance | why |
|---|---|
| A site is rebuilt only if every other founder votes | A voter that has restarted may need the reports of the dead. That is promised |
| A site need not save alone while most of it is recovering | It is then beyond the covered faults |
| The last resort's cause counts 1,000 bytes more for each edit | The checker cannot see what servers note beside an edit. A reach that is a little short still passes |
| A wait of 10 s, and not 5, after a cancelled change | The test was rewritten for another protocol, and it is a time to run, and no limit |
| `loft chaos` changes no clocks, and loses no unsynced write | The simulator does both |
| The test of a client's flood needs the client to outrun its server | At a load of 600 nothing was refused, which is right. The limit has a scripted test too. It can still fail so |
