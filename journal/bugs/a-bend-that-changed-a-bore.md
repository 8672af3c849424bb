# A bend that changed a bore

**Found by** the model tester `t-tab`.

**How it showed.** An exported pipe of 21.3 mm was given a bend in draw.io. Its second piece came back with 22 mm, and no note.

**Cause.** Only a line's first piece got the exported values. The others had their bore guessed from the line's width, and the end's mount stayed on the first.

**Fix.** All pieces take the first one's bore, part and system, and the last takes `end_on`.

**Test.** `a_pipe_that_is_given_a_bend_keeps_its_bore_and_its_end`. **Cost.** None.
