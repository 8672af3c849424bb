# Two shapes that an exported drawing did not bring back

**Found by** the seeded round trip, once its layouts had been worked on by two people, and by a model that read the code behind that.

| how it showed | cause | fix |
|---|---|---|
| A shape with over 300 attributes lost the rest. The report named at most its part and its layer. | The reader stopped at 300, on trust that a layout would refuse so many. Layouts have since come to take more. | It reads all that a layout takes. The bound of 300 is now on a cell's other data, and what is past it is reported. |
| A shape whose far side lay beyond ±1,000,000,000 mm was left out, and its page lost its constraints. That was reported. | The reader bounded corners, and a layout bounds place and size. | An exported shape is held to the layout's rule. |

A page's checks are now tried on its shapes as one batch, so that the layout's bound on crowded shapes also bounds that work.

**Tests.** `so_does_one_that_several_authors_have_crowded`, `a_shape_whose_far_side_is_out_of_range_comes_back` and `so_does_one_after_concurrent_work`, in `crates/exchange/tests/files/revisions.rs`.
The last has sets, removals, deletions, checks, and constraints that share ids. `LOFT_FIRST_SEED` and `LOFT_SEEDS` choose its seeds.
