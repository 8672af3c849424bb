# A root valve that cut its main

A tester found it, with `files-root-valve-cuts-the-main-short`. A valve at the start of a branch turned a main of 4,800 mm into two pieces of 2,310. A flange at a bend took 90 mm off the next leg,
and a pump took 29 mm off a pipe that started on its round side.

A neighbour's fitting came off a pipe if it touched their joint, a line along a rectangle's edge counted as inside it, and a pump was its bounding box.

Now a fitting comes off a pipe only if [their contact](what-lies-on-what.md) is a joint. A line along a face is no contact, and a pump is an ellipse.

The tests are `a_fitting_at_the_end_of_its_pipe_does_not_come_off_the_one_that_runs_along_its_face` and `a_pump_is_round`, in `crates/piping/tests/contacts.rs`.
The bill that was worked out by hand had the same mistake: it took 250 mm off a slanted pipe for a pump of radius 200.
