# A rider's handle moved both edges

**Who found it.** A tester, in the browser.

**How it showed.** Dragging a valve's right edge by 20 mm moved each edge by 10.

**The cause.** Its centre is computed, and only its width was written.

**The fix.** The drag also writes its offset. Across the pipe it has none, and stays centred.

**The test.** `a_riders_handle_moves_only_its_own_edge`.

**What else it showed.** With other drags, seed 44 of `whatever_is_broken_is_listed_and_sound_piping_is_not` failed. A valve with no height, at a pipe's end, was said to lie over one that it only touched. Such a body now covers nothing beyond its bounds.
