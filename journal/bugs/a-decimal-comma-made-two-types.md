# A decimal comma made two types

**Found by** a tester, in Chromium.

**How it showed.** `4,0` was set as the `wall` of several shapes. Those that had the attribute got the number 4, and the others the text `4,0`. A bill by `wall > 3` missed those.

**Cause.** There were two. Each shape read the typed value for itself, and one without the attribute keeps trailing zeros, which may be part of a code. And queries read a text as a number only if it had a decimal point.

**Fix.** What one selected shape takes for a number is that number for all. Queries read a decimal comma, so a text from a part list or a single form is found too. `1,200` reads two ways, and is still no number.

**Not chosen.** Making `4,0` a number everywhere would turn the code `1,10` into 1.1.

**Test.** `setting_all_gives_every_shape_one_value_which_a_query_finds`.

**Cost.** A text such as `3,4` that is meant as a list matches `> 3`.
