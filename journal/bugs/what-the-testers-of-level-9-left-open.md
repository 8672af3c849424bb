# What the testers of level 9 found, and is still open

**Found by.** Five model testers on real processes: three on 0.6.0, and two on the first fixes. They made 34 finds. The fixed ones have notes of their own.

| how it shows | cause | test |
|---|---|---|
| A removed relation that 0.6.0 stored comes back | Nothing gives stored relations their keys, so making room defines one anew | `a-removed-relation-of-0-6-0-comes-back` |
| A bound that is removed on a branch goes on pushing | Only a server repairs bounds, and only in the live layout | `bound-removed-on-a-branch-goes-on-pushing` |
| Deleting one bulkhead of a frozen shape frees the other | The shared formula goes with the shape, and the freeze's hold on its inputs with that | `deleting-one-bulkhead-frees-a-frozen-shapes-other` |
| A belated edit in mid-upgrade stops no release | The live layout takes the note at any level, and the settled one only from level 9 | none: it needs the old program |
| A promoted viewer stays read-only at a server of 0.6.0 | That never clears the folder's note | none, likewise |
| A client of 0.6.0 leaves a removed equation's check | It cannot pair them by their key | none, likewise |
| A stack of 500 pipes times the problem list out | Likely the memo of contacts, whose 1,024 places evict each other | `stacked-pipes-time-the-problem-list-out` |
| Thawing 5,000 overlapping freezes takes 80 s | Quadratic. No fix was tried | `thawing-a-pile-of-freezes-stalls-the-server` |
| Paging a large inbox, and the activity after 12,000 creations under one id | Both were made quicker, and not enough | `listing-an-inbox-is-quadratic`, `many-held-drafts-hang-the-activity` |
| A shape takes only 126 bounds | They share one formula, which has a limit of terms | `a_shape_takes_any_number_of_bounds` |

**Not traced.** At a load of 380 on 32 cores, four tests of `loft chaos` failed as `stuck`, and one of them also listed too few changes at one site. The same build passed all four at a load of about 100. Their folders were not kept.
