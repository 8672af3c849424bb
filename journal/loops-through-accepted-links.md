# Loops through accepted links

**Found by** the model tester `t-core`, as what was left of [loops that meet at a heal](bugs/loops-that-meet-at-a-heal.md). A model fixed that tester's case, and a narrower one is open.

**How it showed.** One site chains 4,000 boxes, and another ties each to the first. If the later site's links reached the arbiter first, copies and servers stalled for 5 to 10 s.

| cause | fix | what it gains alone |
|---|---|---|
| With one newer accepted constraint on a loop, every bond was checked at each displacement. | A bond is also listed by its last pending obstacle, and a pending constraint checks only that list. | Its test. Nothing in the tester's case |
| With over 64 of them, a trace named every pending obstacle. | A part remembers its newest pending definition until it changes or a ruling comes. That replaces the second look. | The same |
| Each of many small rulings broke the loop of every link that it left pending, and closed it again. All of them were traced again. | See below. | The tester's case |

**A swap.** When a constraint displaces the last on its loop, and each joins just two nodes, the group has the same members afterwards. A loop that ran through the displaced one now runs through the rest of the newcomer's,
which are all earlier in order. So a waiting link of two terms stays where it is. Only its newest obstacle may have changed, and one bound covers that for all.

**No result changes.** The same constraints are active. A link of two terms has one loop, so the same ones are blamed. Any other waiting constraint is tried again as before.

**A wrong guess.** The first two causes had tests that were expected to fail, and I took them for the stall. With both mended, 4 of 10 runs of the tester's script still stalled, against 3 of 10 before. A profile showed the third.
The test of a ruling that turns the order round had used only one ruling.

With all three, none of 14 runs stalled, though five had that order. The busiest process took at most 1.4 s of CPU, where it had taken up to 17.

**Tests.** Three in `crates/layout/src/heal_tests.rs` count the work. Two in `crates/layout/tests/rejections.rs` compare with the whole loop and with a fresh load. One fails if parts keep their marks
past a ruling, and the other if the bound is left out.

**Cost.** A second index entry for each waiting constraint with a bond, and about 30 bytes for each part or junction of a large group.

**Still open.** Waiting constraints of three or more terms, such as `B.x = A.right`, and those that wait on locks, are still tried again at each such ruling. `so_do_those_on_links_from_edge_to_edge` is expected to fail.
The same argument would leave the first kind waiting, by taking the count of terms out of `is_link`. The same constraints would be active. But one with a second loop could then be blamed on that, where it is shorter, so this was not done.

**Tried, and left out.** A waiting constraint also counted as a link if nothing could compute the terms that it only reads. That ended the growth in `so_do_those_on_links_from_edge_to_edge`.
Both rules then judged the same 120 random histories, and rejected the same definitions for the same reasons. With no computed width, all 289,809 rejections were the same in every part.
Where a width came to be computed later, 6 of 278,300 named other constraints. A wait is not worth a changed verdict.
