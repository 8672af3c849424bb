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

## Free space no longer drops the past

The cost above was a wrong answer. With one disk nearly full for some seconds, every server dropped its volumes, and a laptop's edit from half a minute before left a freed shape at 0 where priority order gives 7.

| what a server could report | |
|---|---|
| Its set budget alone | Three small disks under the default budget would fill, and their site would stop for good |
| The most room that it has had lately | A timer would decide results, and a restart forgets it. A full disk causes restarts |
| The arbiter takes a majority's room | A lone server, or one of two, is still everybody |
| **What its budget and its disk's size allow. Free space lowers that only as far as the past that is kept already** | Built. No message changed |

So lack of space stops the past from growing, and drops nothing. The floor is the size of the trailing copy's volumes plus one, or each new volume would wear half of one away, and it never rises above the last report, or it would creep.
A server that is behind does not know what the cluster keeps, and goes by its last report, or after a start by the disk's size. That was the objection to the first row of the table above.

**Cost.** A server whose disk stays full cannot make room by dropping the past. Its writes fail, and it steps aside until somebody frees space or lowers its budget.

**Test.** `a_disk_that_something_else_fills_for_a_while_drops_nobodys_past`, with a restart, and with a lone server. The script for this issue used a small budget to stand for a full disk. The two now differ, so it stays for the edit from beyond the reach.

## A cut that was made without it

That left one case. A server is away at the heal, returns on a smaller disk, and has the log for a cut whose retention never counted it. It worked through that cut and overflowed, again at each start.

| option | why not, or why |
|---|---|
| Keep only the newest volumes that fit, and lack the rest | My first plan, since a server may lack volumes anyway. But the end of a cut can read any volume of its own steps, to trace who won, and nothing says beforehand which |
| Go by the budget, whatever is free | The smallest server would give up every cut that an overdue edit makes large, with room to spare |
| **Stop in the cut when the disk is down to its margin, and count as stuck** | Built. It then takes over a peer's copy, as a server with no log does. The arbiter has heard of it by then, and already cuts when the past exceeds the least room, so no edit is needed |

It stops only if the past is larger than the room that it reports, and a peer reports room for it. Otherwise a lone server on a disk that something else has filled would never settle, and so never trim its log. Nothing is dropped, so it goes on by itself if it gets space first.

**Test.** `a_small_disk_that_no_arbiter_has_heard_of_…`, which overflowed without the rule. My first version of it passed either way: at level 8 the log is packed, and its flood was too small.
