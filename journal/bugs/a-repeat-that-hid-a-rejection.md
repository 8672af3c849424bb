# A repeated import that hid a rejection

**Found by** a model that read the code.

**How it showed.** An import timed out while it waited for its verdicts, and the caller repeated it, as the manual says. A drawing's repeat got 200, which means saved and judged, with no
verdict given. A layout file's repeat got 409 with `"imported":true`, and no word of a constraint that had been rejected.

**Cause.** Only the try that sent the edit asked for its verdicts.

**Fix.** Each import has a writer of its own, which its record names. A repeat waits until that writer has nothing unjudged, and lists its rejections. A repeat that found its page
in the layout also used to replace that record with an empty one, and now leaves it.

**Cost.** A repeat waits for verdicts as the first try does, and can get 504. A layout forgets a rejection after 30 days, and so does the list.

**Tests.** `a_repeat_names_the_constraints_of_the_first_try_that_were_rejected` and `a_repeat_is_not_called_imported_until_the_first_try_is_judged`.
