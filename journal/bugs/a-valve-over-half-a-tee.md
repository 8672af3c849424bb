# A valve over half a tee

A tester found it in a browser. A tank was dragged towards a main until the valve on its branch covered half of the tee. No problem was listed, and the main was cut 25 mm short on each side.
A valve that was turned across its pipe also changed the cuts unlisted.

Overlaps were looked for only among the fittings that were mounted on one pipe, and the tee was on the main. Nothing compared a fitting's flow with its pipe.

Now two fittings overlap if they take up one stretch of any pipe that [both are in](what-lies-on-what.md), and a fitting across its pipe is a problem, with `#error` for a length.

The tests are `a_valve_that_covers_the_tee_of_another_pipe_is_listed` and `what_cannot_be_told_is_a_problem_and_has_no_length`, in `crates/piping/tests/contacts.rs`.
