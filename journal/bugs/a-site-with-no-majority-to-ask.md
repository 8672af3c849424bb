# A site with no majority to ask

| | |
|---|---|
| found by | The simulator: seed 1710002883 at `7ab7222a`, one of 20,000 that change their servers |
| how it showed | A server of a new site missed the end of the change, restarted while cut off, and called itself caught up, without an edit that its site had saved. |
| cause | By its old roster its site had no set of servers yet, so "its whole site has confirmed" was true of nobody. It took no copies, but it was a member and a witness. On hearing the new roster it would have counted for `sync` and voted, even from an old copy of its folder. |
| fix | With no set to ask, it waits for somebody at every serving site, as a new server does. They tell it of a newer roster first. |
| cost | A server that restarts while its site is being added waits for every other site. |
| test | `a_server_whose_folder_says_that_its_site_is_being_added_does_not_catch_up_alone` |

I first took it for a fault of the checker, since the server was still refusing copies. No wrong answer was seen on real processes.
