# Forbidden while catching up

**Found by** a tester (`record-catching-up-server-says-forbidden`).

**How it showed.** After a power cut, the first server to start answered 403 for a comment that was saved, and blamed an unfinished upgrade.

**Cause.** It took an unknown level for the lowest that it speaks, and routes checked the level before they asked whether the server was serving.

**Fix.** Those checks went when level 6 became the lowest. No check of level 7 refuses a request.

**Test.** `a_server_that_is_catching_up_calls_no_comment_forbidden`. **Cost:** none.
