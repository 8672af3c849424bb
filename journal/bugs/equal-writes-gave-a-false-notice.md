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
