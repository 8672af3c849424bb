# Fittings that came off nothing

A tester found it, with `files-cut-list-ignores-a-valve-on-the-pipe` and `files-cut-list-smaller-faults`. In seven ordinary ways a fitting was drawn in line, and was neither taken off its pipe nor listed.
On a slope, 185 of a valve's 270 mm came off. A valve whose width was an error left its pipe whole, and a pipe that ended at a valve's face did not name it.

The cut list took a fitting off only the pipes that it was tied to, and trusted the problem list to have any other. That was content once a fitting was tied to anything, such as its own drain.

Now [geometry decides](what-lies-on-what.md), and a fitting comes off by its own length. A problem of a fitting also counts for a released part that has only its pipe.

Symbols that touch on a slope leave a gap between their own lengths: 0.2 mm at 1 in 20. So a gap of under 1 mm beside a fitting is no piece.

The tests are in `crates/piping/tests/contacts.rs`, from `a_fitting_in_line_comes_off_whatever_it_is_tied_to` on.
