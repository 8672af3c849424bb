# A server that might have gone back did not say so

**Found by** a model that read the manual, which admitted it.

**How it showed.** Two servers had saved an edit. One was down, and the other started from a snapshot of its disk. It served without the edit, and no answer said that it might.

**Cause.** Such a server looks restarted. To wait for the neighbour would stop a site whenever one server restarts while another is down, which is promised to go on. `sync` waited, but other answers had no mark.

**Fix.** While it is no witness because a neighbour is away, the API's answers have a header, copies are told by a message of level 9 that relays pass on, `ready` says `unvouched`, and commands warn.

**Tests.** `such_a_server_tells_its_copies_that_it_may_lack_edits_until_it_has_them`, `a_server_that_restarts_while_a_neighbour_is_away_says_that_it_may_lack_edits`.

**What is left.** It still serves without the edit, so `a_server_that_was_rolled_back_unseen_serves_what_it_had_saved` still fails. The editor hears the message and shows nothing.

**Cost.** The warning also comes after an ordinary restart beside a dead server, where nothing is missing.
