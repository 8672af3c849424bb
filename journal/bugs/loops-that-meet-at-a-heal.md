# Loops that meet at a heal

**Found by** the model tester `t-core`. The case that it found is fixed here, and [narrower ones later](../loops-through-accepted-links.md).

**How it showed.** While the sites are apart, one links each of N boxes to the last but one, and another links each to the one before. At the heal a copy worked for 0.8 s at N = 2,250,
2.5 s at 4,500, and 9 to 20 s at 9,000, and applied no own edit meanwhile. Every result was right.

Each earlier definition displaces a later one, and three steps then cost the length of the loop.

| cause | fix |
|---|---|
| To find the last obstacle in order, a trace named every pending one. So did each verdict. | It names the newest first. If those are all pending, or reach back before any that is, they are the last. Otherwise it takes a second look, at 64 more, and only then traces as before. |
| `freed_by` checked every bond at each deactivation. | Bonds are listed by the priority of their newest obstacle. Losing a newer constraint cannot break one. One that is broken leaves the list, or a ruling that turns the order round would free it at each step. |
| A part knew its length only after a solve, and servers apply thousands of edits between solves. | A long trail measures such a part once, until it changes. The plan never reads that. |

CPU seconds at 9,000, in one run each of the tester's script on a busy machine:

| | busiest server | the later site's copy |
|---|---|---|
| before | 15.6 | 10.6 |
| with the first two | 6.3 | 1.1 |
| with all three | 1.8 | 1.4 |

**No result changes.** The same constraints are freed, and a loop of up to `MAX_NAMED` is kept or traced again exactly when it was. The old and new code gave the same verdicts, names and digests
on 150 seeded heals of three sites with 900 boxes, with locks, one-way links and removals, in the `full-size` profile. That comparison is not kept.

**Cost.** Up to two more traces where the first does not settle it, and 32 bytes for each part or junction of a large group.

**Tests.** `crates/layout/src/heal_tests.rs` counts the obstacles named and the bonds checked. For each box that was 1,433 at N = 750 and 5,933 at 3,000, and is now 76 at both.
`long_loops_of_pending_and_accepted_links_name_the_last_in_order` compares what is named with the whole loop.

**Wrong guesses.** An index of bonds by group seemed to be needed. Listing the smaller side of each split would be quadratic here too. The first two fixes looked complete in a test that solved after each edit.

A trace still takes a step for each part that it crosses, about one in 64 links. No test shows that.
