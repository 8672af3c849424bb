# Undoing a height tore a colleague's branch off

**Found by.** A model tester, in Chromium.

**How it showed.** A colleague drew a branch from a raised pipe. Undo lowered the pipe alone, with no word.

**Cause.** Undo finds a colleague's later work by constraints, and none ties heights.

**Fix.** It works out what would have to follow the heights that it takes back. If any of that is a colleague's later work, it leaves all the step's heights, and says so. Taking the branch down too was not chosen, since Undo changes nobody else's work.

**Test.** `lifts::undoing_a_height_leaves_it_while_a_colleagues_pipe_is_joined_there`.

**Cost.** None.
