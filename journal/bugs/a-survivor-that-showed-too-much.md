# A survivor that showed too much

**Found by** a tester (`stress-cut-off-site-stops-saving`).

**How it showed.** One server lost its neighbours, and died as its site was cut off. 12 of the site's 15 copies saved nothing until the heal, though two of three servers were up.

**Cause.** After 50 ms of silence a server [saved by proxy](../a-site-that-saves-by-proxy.md), and let its own disk stand for its site. That undid [an earlier fix](copies-that-had-seen-too-much.md). Only the feed acknowledged an edit, so to save, it had to show.

**Fix.** That shortcut is gone. A server without its majority sends its copies away, and passes only their [deposits](saving-unseen.md) to a proxy, which answers with receipts.

The same mistake had a second form. A server with no copies goes on showing, so that it cannot stall an arbiter, and it welcomed copies the moment that its neighbours were back. It now first waits until a majority holds what it showed.

**Tests.** `a_cut_off_site_serves_the_copies_of_a_server_that_lost_its_neighbours_and_died`, and `what_a_server_took_in_alone_is_shown_to_no_copy_until_its_site_holds_it`.

**Cost.** The slowest edit when two servers of a site die, in virtual time (`loft-sim delays --copies 45 --rate 500 --seconds 4 site-down`):

| | before, to the last copy | now, until saved | now, to the last copy |
|---|--:|--:|--:|
| no relays | 150 ms | 660 | 1,239 |
| two relays | 152 | 623 | 1,511 |
| four | 152 | 597 | 1,506 |

So the target of 200 ms is missed in this case, and its test has these limits now. A copy that can reach only the survivor saves, but gets no news, and a new one cannot open there. At level 6 there is no proxy.
