# A part was not the same thing everywhere

Model testers found that an unedited block's comparison listed its neighbour's spools, that one digest stood for two cut lists, and that a true PCF "does NOT match". A part's file put a valve into the pipe above it, or cut a pipe that the layout could not. A pipe was `#error` while its part had no problem, two blocks' PCFs both had their pump, and a block was released without its pipe that had `Block` for `block`.

**Cause.** Each use of a part chose its own shapes. The comparison took spools from all that a part's cuts depend on. The file named outside shapes by a list of causes, and nothing of what they do.

**Fix.** A comparison has the spools that the part's own papers have. A file has [the context that gives it the same papers](../comparing-results.md#a-parts-file). A loose fitting is with the first of all its pipes. A pipe that another's error leaves uncut has a problem of its own, and a twin of a name in the query is the part's problem.

**Tests.** The seeds of `a_parts_file_gives_its_papers_and_the_parts_add_up`, `a_blocks_comparison_has_none_of_its_neighbours_shapes_or_spools`, `a_blocks_digest_covers_its_cuts_unless_it_is_from_before_level_9`, `a_name_that_looks_like_one_in_a_parts_query_is_a_problem_of_that_part`, `a_pipe_that_another_parts_error_leaves_uncut_is_a_problem_of_its_own_part`.

**Cost.** Writing a part's file reads it back, a few times if it needs context. It then shows those neighbours to whoever gets it, and its digest changes when they do.
