# A hidden pipe inside a slope

A tester found it in a browser. A run that was drawn onto the middle of a pipe with a fall of 1 in 1,000 went on inside it, back to its start. No problem was listed, and the cut list had 1,900 mm too much.

Only a level or upright pipe had a port along its length, so the click meant the nearer end. The router, and the search for overlaps, both skipped slanted pipes.

Every pipe now has that port, and a branch follows a slanted one by a formula. The router and the problem list use [one test](what-lies-on-what.md) for a pipe inside another.
The formula is one-way, so dragging such a branch up or down does not take its main along, as it does on a level one.

The tests are `a_run_that_is_drawn_onto_a_slope_ends_there_and_follows_it` in the editor, and `a_pipe_inside_another_is_listed_at_any_angle_unless_their_decks_differ` in `piping`.
