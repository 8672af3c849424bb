# Equal writes gave a false notice

**Who found it.** A scenario test. [We had argued](../three-notices-that-were-wrong.md#two-equal-writes) that it could not be helped.

**How it showed.** Ana and Ben both write 1, apart. Cy sees the 1 and writes 2. Ana was told of a loss, and Cy that he had overwritten her.

**The cause.** Only Ben's write was a source, so Cy could name only that.

**Our wrong guess.** Cy's edit is the same whether or not he had Ana's, and we held that she must be told if he had not. But his screen is the same too. He saw her value, and chose to change it.

**The fix.** At level 7, an **echo** of a write gives its attribute the same value, in another writer's first gesture that writes there since. The write is given up when another edit names the echo, or when the echo's writer replaces it in a later gesture. An undo gives nothing up, and nor does a drag that passes through the value. For an overdue write, the annals are read again only if the search for its successors has met its value.

| option | against |
|---|---|
| Any later equal write is an echo | An open loss would close if its winner once set the value back |
| Only the very next write is | An overdue write between the two would change the answer, and two drags that snap to one place would not count |
| Copies remember the covered write, and name it | A copy that opened from a snapshot could not |

**The test.** `neither_of_two_equal_writes_is_lost_to_somebody_who_had_seen_their_value`. Its first case was expected to fail with "a false notice". It replaces a test that demanded the notice.

**The cost.** Two more look-ups for each settled write. A running copy can still show the notice provisionally during a cut.

**Still open.** Two people can bring a rigid group to one place from different ends. Whether two such writes are equal depends on the layout at that moment, so finding it takes a solve after each edit.

**The write from beyond the reach.** We looked again, now that the trailing copy remembers more. That is bounded too, and the bound in the earlier note holds for any bounded memory. It stays a known issue.

**The fix was undone.** Seed 1004 of the plans' check then failed. Ann and Ben each turned a block, apart, and Ben turned it again. His first turn was an echo of hers, so her turn ceased to show and she was not told, though he had never seen it. A silent loss is worse than a false notice. Counting only a third person's change was not tried.

## A second fix

The first failed because it guessed that the author had the earlier write. So the edit must say. It cannot name that write, since the layout has only the later.

| option | against |
|---|---|
| Layouts keep the covered writes | Which are covered depends on the order of arrival, and snapshots of equal layouts must be equal |
| Rulings list them, and layouts keep that list | Covers groups too, but changes rulings, snapshots, patches and digests, and each edit must look through the list |
| Running copies remember them | Not the usual case, a copy that opens the next day. It also adds to every merge |
| Assume that an edit which is on time had all that was settled before it | Not so just after a cut's bound, and the loss would be silent |
| The edit carries its author's vector | Exact, but a hundred bytes, and settlement knows no edit's batch |
| **The edit says how many rulings its author had** | Chosen. A ruling depends on all that it cuts, so this proves what was seen, in two to five bytes |

Settlement notes the ruling that cut each open write. An edit that names a write, or replaces its own, also gives up the earlier equal ones that it had by that proof. The two turns that undid the first fix are told, since Ben had no ruling with Ann's.
An undo or a take-back says nothing, since its author means only their own write to go. Nor do a drag's later steps, unless they name a colleague's write. Only shapes that have had two equal open writes are looked at.

**It cost more than its bytes suggest,** probably since the count changes with every ruling, which defeats the packing of an edit against its writer's last. In the simulator a line of 1 Mbit/s at the peak went from under 200 ms at p99 to 289,
which only the whole test run showed. An edit that writes the same attributes as its copy's last, within 100 ms and with no `sync` between, now says nothing either. Letting a definition end such a streak still failed the test at 0.3 Mbit/s.

**Still open,** each with a test that is expected to fail. Somebody who had both writes, but not yet their ruling, causes the notice: that is a second or two, or as long as a site is cut off. And so does a group that was brought to one place from two ends.
