# A copy of an open end

**Found by** a reviewing model.

**How it showed.** Delete a tank, so that its pipe is listed with an open end, and duplicate the pipe. The copy was not listed.

**Cause.** A paste dropped every mount that named a shape outside the clip, and one that is gone is outside every clip.

**Fix.** Copying decides instead, while the original is at hand: a mount stays if its shape is copied too, or is gone and listed. Pasting only renames.

**Test.** `a_copy_of_an_open_end_is_listed_too`. **Cost.** None.
