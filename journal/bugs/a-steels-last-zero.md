# The last zero of a steel

**Found by** a tester, with `tab-steel-code-loses-its-last-zero`.

**How it showed.** `1.4410`, typed over 316, was saved as 1.441.

**Cause.** Trailing zeros were taken to mean nothing.

**Fix.** A fourth decimal makes it a code, which a number refuses.

**Test.** `a_number_refuses_a_code_and_can_be_emptied_and_that_is_undone`.

**Cost.** `4.5000` needs `mm` after it.
