# The smallest disk sets the reach

**The problem.** All servers must keep the same volumes of past edits, and the arbiter's budget said how many. A heal could then fill a smaller disk
(`a_disk_that_is_smaller_than_its_budget_…` overflowed). [Three](bugs/disks-of-unequal-size.md) [earlier](bugs/a-heal-that-filled-a-disk.md) [fixes](room-for-the-cut.md) had each left this.

**The rule.** Each server reports how many bytes of volumes it has room for. A cut keeps the least that a serving server last reported.

| what a server could report | why not, or why |
|---|---|
| Half of its free space | Taking over a peer's volumes uses that space, so a server that is catching up would report nothing, and every server would drop its past |
| Only a third of what the log and the checkpoints leave | The point at which a server stops logging during a cut is derived from its room. So the log would eat all of it, and the reach would be nil just when late edits come |
| Its share of a budget that is at most two thirds of what the disk can hold, and no more than that third | Built. What the disk can hold is the free space plus the folder, which the server's own writes do not change. The third binds only if something else fills the disk during a cut |

- **A server that is away counts by its last word.** Otherwise the past would grow while it was down, and it could not return.
- **A server that is being added does not count.** A wrong disk then holds up the change, and shortens nobody's reach.
- **A disk that nobody knew of** stops copying volumes before it is full, and takes a copy from after the next cut.
- **The history** shares the disk. At each start its budget is lowered so that it keeps what it has and grows by at most a quarter of the free space. So an upgrade forgets nothing, which was the objection before.

**Cost.** One small disk, or one that something else fills for a second, shortens every server's reach, and that takes as long to grow back as it took to build. `loft status` names the server.
Each server asks for its free space once a second, off the log's lane.

**What a tester found on real disks of 200 MiB.** A heal of 250 MiB of relabelling still filled them, again at each restart. The [record](../docs/lost-work.md#the-record) wrote a volume for all that the cut's
gestures had replaced, 143 MiB when the disk ran out, and only then dropped all but its few MiB. A cut's volumes are now held in memory until it is known which are kept. The record itself is unchanged.
Those rows were also in memory until the cut's end, however long the partition had been: that server had 453 MiB, and its peers 140 afterwards. Past 128 MiB a cut now drops them, and the record its earlier ones, so that what is left has no gap.

**Still possible.** A server that no arbiter has heard from, and that has the log for a cut that was made without it, works through that cut with the larger retention.
