# A cause that was told only once

**Found by** a tester (`hang-not-saving-keeps-its-first-cause`), after `a_client_says_why_no_site_saves` had failed now and then.

**How it showed.** Two servers were dead, and the third stalled for the first three seconds. The client said that a server had gone silent, and never that the site had no majority.

**Cause.** `Holdup` told one cause for each wait.

**Fix.** Each further cause that a node gives is told, once. Failures to reach a node are not, since they would follow each other round the nodes.

**Test.** `each_new_cause_that_a_server_gives_for_not_saving_is_told_once`. **Cost:** up to 32 notices for a wait, in place of one.
