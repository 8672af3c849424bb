# A mending left out a formula in error

**Who found it.** A tester, with `solver-mend-leaves-out-a-formula-in-error`.

**How it showed.** A formula that divided by zero when it was frozen "no longer fits".

**The cause.** A tie came back only if it held, and one that gives the error value never holds.

**The fix.** It also comes back if it gives the error value and its output has that, since it then moves nothing.

**The test.** `a_formula_whose_value_is_an_error_comes_back` in `crates/authoring/tests/mending.rs`.
