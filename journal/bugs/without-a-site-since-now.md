# Without a site since now

**Found by** a model tester. A release said "without site c since" the present second, though it lacked an edit that two of c's servers had saved before they died and were replaced.

**Cause.** The date was that of the last word from most of the site's present servers.

**Fix.** It is also no later than the last word from each missing server. A server that has started since knows no such date, and the release then gives none in words.

**Cost.** In that case `since` is the start of 1970.

**Test.** `an_answer_without_a_site_lacks_it_since_its_missing_servers_were_last_heard`.
