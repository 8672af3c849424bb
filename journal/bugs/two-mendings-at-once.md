# Two mendings left two shapes

**Who found it.** A tester, in the browser.

**How it showed.** The loser's shape stayed beside the frozen one, unfrozen and untied, and could hold the old id.

**The cause.** A rejection drops a mending's part and its definitions. Creations are final.

**The fix.** The arbiter's server, which clears up after imports every five seconds, also deletes a copy of a frozen shape that has the same origin and values and no work of its own. The id then passes to the frozen one.

**The test.** `the_shape_of_a_mending_that_lost_is_cleared_away` in `crates/authoring/tests/mending.rs`.

Mending through the register, as publishing does, was not built. A site that is cut off could then not mend, and copies of 0.4.0 would still mend by themselves.
