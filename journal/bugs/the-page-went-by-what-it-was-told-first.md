# The page went by what it was told first

**Found by** a model that used the editor as a yard would. Five faults had one shape: the page used a copy of something, where the user saw the thing itself.

| the copy | what showed | now |
|---|---|---|
| The layout's name in the address | Sheets and files kept a ship's old name | The address is an id. The gate gives the name, to the API, the editor and commands alike |
| The worker's last answer about the filter | **Select all** took 229 shapes while the bar said 7. The click ends the typing, so it always came before the answer | A command applies the text that shows, and waits for that |
| A release's own query | It replaced the filter of a link | It is only the default. A link from the live layout drops its filter for a part |
| The nodes' listed addresses | Under a proxy's path the editor never opened, and behind any proxy it could wait 4 s for a node that was out of reach | The page's own way comes first, with its path |
| The names of earlier commenters | `@ann berg` told `ann`, and `@anne` nobody | The author checks against the layout's people |

**Behind a proxy,** using only the proxy was the first plan. But the page cannot tell a proxy from another name for the same node, where it would have lost its second server and so its quick failover.
So the others are asked in the background, and are dialled once they answer.

**Mentions** are still read from the text, so nothing that is stored has changed. Storing resolved names would have needed a level, and would not have told the author. `@150` is no mention, since engineers write pitches that way.
