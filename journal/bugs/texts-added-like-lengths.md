# Texts added like lengths

**Found by** the model tester `solver`, with a fuzzer that made only text equations, and then on real processes.

**How it showed.** One text fed 200 formulas. One user linked a label to a part number while another changed that text. All nine servers
panicked with an index out of bounds, and did so again at every restart, since the trailing copy took the same cut from its log.

**Cause.** A text's value is its index, and bodies, convoys and pages moved indices by differences, as they do lengths. That comes out right
once a solve is over. But a page can run before the body that it reads has been mended, and a passing sum is no text at all.

**Fix.** A body of texts is always `wild`. It is evaluated node by node, is never shifted, and is in no convoy and on no page, so each node holds
a real text at every moment. A bounds check alone would have left lookups of wrong texts in place.

Any other panic in the solver would have been just as permanent. So `solve`, `activate` and `deactivate` now catch one, build groups, plan, bodies
and pages again from the wishes and the active constraints, and take the step again (`recovery.rs`). `self_check` fails after a recovery, so
no seeded test passes by it.

**Tests.** `crates/layout/tests/narrow.rs` has the case itself, and seeded runs of texts alone, formulas alone and locks alone. They run with both
sets of thresholds. Without the fix the case fails in both, and so do the texts, at seed 5 with the release's thresholds. The other two found nothing.
`recovery.rs` spoils the caches before each kind of step. A cluster that 0.2.0 had left crashing started on the new program, and showed the last saved edit.

**What failed.** My first seeded test of texts passed on the old code. It gave every shape two equations, which left few free labels to link.

**Cost.** A ripple through texts no longer runs on pages, and a change to a rigid group of texts visits each. I did not measure either.

**Not covered.** A panic that comes again with fresh caches, or one outside the solver, still stops a server. In the browser a panic cannot be caught, and the tab must be reloaded.
