# Right of is refused between a tank and a valve on its pipe (open)

**Found by.** A model tester, in Chromium.

**How it showed.** It says that this would close a loop.

**Cause.** The valve's seat reads the pipe's start, which is tied to the tank.

**Fix.** None. Stating it as a relation was tried, and failed: the relation would move the tank, which the button is to leave still, and not the seat. So that is refused too.

**Test.** `constraints::a_valve_can_be_kept_right_of_the_tank_that_its_pipe_leaves`, which is expected to fail.

**Cost.** None.
