# Loops that meet at a heal

**Found by** the model tester `t-core`. It is open.

**How it shows.** While the sites are apart, one links each of N boxes to the last but one, and another links each to the one before. At the heal a copy works for 0.8 s at N = 2,250,
2.5 s at 4,500, and 9 to 20 s at 9,000, and applies no own edit meanwhile. Every result is right.

**Cause.** Each earlier definition displaces a later one. Each time, `try_to_activate` traces a loop, and `freed_by` goes through every waiting constraint that has a bond.

**No fix was tried.** It would take an index of bonds by group that follows every split, in the code that decides which constraints hold. There is no test, since only the time is wrong.
