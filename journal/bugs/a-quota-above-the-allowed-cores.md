# A quota above the allowed cores

**Found by** a model that read the code.

**How it showed.** A machine with two allowed cores and a quota of 2.9 would report 2.9.

**Cause.** The standard library's count is already the lower of the two, rounded down, so it cannot say which it is.

**Fix.** The allowed cores are counted by themselves, and the lower holds.

**Test.** `the_lower_of_the_allowed_cores_and_the_quota_holds`. It was not run under a real quota.

**Cost.** None.
