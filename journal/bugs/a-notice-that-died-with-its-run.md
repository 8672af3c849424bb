# A notice that died with its run

**Found by** a model that read the code.

**How it showed.** A `--dir` client finds a loss as it empties its journal, and is killed before it has printed that. No later run prints it. With nobody reading its output, all of 20 notices were lost.

**Cause.** The keepsake takes a loss for told once it is found. It is written in the background, while the notice waits in the copy's queue, behind an `applied`, or in a full pipe.

**Fix.** The file `watched` also holds each notice that may not have been printed: losses, `belated` and own rejections. The next run prints them, unless it finds them again by itself.

**Why not print first?** A notice waits behind the `applied` of the edit that it names, which waits for the journal, whose rewrite waits for the keepsake.

**A repeat cannot be ruled out.** Printing and storing are two steps, and a kill can fall between them. A run that finds a notice stored as untold cannot know whether it was read, so it prints it.

**Tests.** `notices_that_a_killed_run_had_yet_to_print_are_printed_by_the_next` and `a_notice_that_waits_behind_an_unstored_edit_is_untold`.

**Cost.** `watched` has further lines while notices wait.
