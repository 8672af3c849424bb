# A small edit with a large cost

**Found by** the model testers `access`, `files` and `upkeep`; the layout that could not be opened was a known issue.

| how it showed | cause | fix |
|---|---|---|
| 9 MB stopped a server or relay before it could refuse them. | The ops were all decoded, at 56 bytes for 2, and counted afterwards. | The count is checked first, and each op is weighed as it is read (`bounds.rs`). |
| Four saved edits of 2 MB took every server past 2 GiB, again at each restart. | Only authors checked the number of parts, and a stream's ratio bounded bytes, not memory. | Nodes take 4,000,000 parts, 1 GiB decoded, and 64 times a stream's length. An author leaves a lighter edit undeflated. |
| One definition named 10,000,000 shapes. | Lists within an op had no bound. | They are cut off one past the limit as they are read. A new edit with such a list is refused, and a saved one stays as unfit as it was. |
| A file of 30 MB killed a server in a preview. | Computed texts were not counted. | They count, and an author stops computing them at twice the limit. |
| Three laptops made a layout that no client could open. | A snapshot was a message of at most 520 MiB. | What a node sends has no limit, nor has inflating it. |

Saved edits are read within the old limits, or a log of 0.2.0 could keep a server from starting.

**Tests.** `crates/layout/tests/limits.rs`, `deflated.rs`, and `only_a_node_may_send_a_message_of_any_size` in `crates/wire`.

**Cost.** An edit may have a third as many parts. A rehearsal is always solved. A crafted backup can inflate to 1,000 times its size, with no ceiling at 2 GiB.

**Not fixed.** Only authors count computed texts. If one user lengthens a text while another, who has not seen that, adds very many formulas on it, every
copy computes them all. A budget in the solver would make values depend on the order of evaluation. Holding a long computed text as its recipe would
work, and I had no time for it. Nothing bounds how far edits that are made apart can grow a layout, either: it opens, given the memory.
