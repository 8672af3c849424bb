# Room in the order

**Found by** the model tester `solver`.

**How it showed.** Defining a grid of one-way links in a shuffled order took time that grew with the square of its size.

**Cause.** Groups had consecutive orders. So a link against the order moved all that depended on the reader to the very top, or all that the input depended on to the very bottom.

**Fix.** Orders are spaced out, and both searches take groups in order. They stop once they have passed each other, and only what they have been through moves between them. If there is too little room there,
they go on until there is, which also spreads a crowded stretch out. So no list of all groups is needed. It is in `crates/solver/src/reorder.rs`.

Processor seconds to activate shuffled links, in a release build, one run each at a load average near 400:

| layout | before, 10,000 | before, 40,000 | now, 10,000 | now, 40,000 | now, 160,000 | now, 640,000 |
|---|---|---|---|---|---|---|
| grid of one-way links | 0.35 | 11.7 | 0.03 | 0.26 | 1.6 | 12 |
| two-way rows that read the row above | 0.26 | 12.2 | 0.03 | 0.18 | 2.4 | 16 |
| each reads two of the fifteen before it | 0.70 | 15.4 | 0.01 | 0.15 | 0.67 | 5.5 |
| one chain, which never had the square | 0.01 | 0.12 | 0.02 | 0.18 | 1.1 | 8.2 |

**Test.** `a_grid_of_one_way_links_in_any_order_takes_time_in_proportion`, in `groups.rs`. It counted the groups that moved, and now counts the steps of the searches, which are never fewer.

**Cost.** A search keeps a heap, so the shuffled chain is about half as slow again. The growth is measured, and not proved for every layout.
