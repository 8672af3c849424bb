# Moves without a record

A move was written to the directory before it was asked for, and could not be dropped, because a late request might still begin it. Relays, giving up and new sites would each have needed a record of their own.
A request now names the version of the roster that it was decided on, so a late one does nothing. The record has gone, with the polling of moving layouts. One change can replace a server at each site, for one election.

## How many at once

Four moves for each site do not grow with the yard. Now half of a site's machines receive at once, one server each. In the planner's simulator, with 520 layouts, 6 s to catch up and a tenth of the machines dead:

| machines | sites for each layout | servers lost | the 20 in work are whole after | all are |
|--:|--:|--:|--:|--:|
| 1,000 | 3 | 470 | 178 s | 184 s |
| 120 | 6 | 938 | 198 s | 499 s |

About 170 s of that is the wait to be sure. With 120 machines and three sites one layout was never mended, and I first blamed the limit, which was then a quarter. It had lost five of its nine servers.
By chance that befalls one layout in 1,100, and no majority is left to change anything.

A move wakes a resting layout on all its machines, so it waits while one of those has just become overloaded.

## Waits that outlive the planner

Replacing a server of the first layout changes its arbiter, just when all the other deaths are about to be confirmed. The new planner began every wait afresh. Writing liveness to the register would cost rulings while nothing is wrong with the directory.
So each receipt tells a machine how long its troubles have lasted, and it sends that back. Only a planner that has just started believes it.

## Seats

A stream is named by a seat and a random run, and only the seat's site matters to it. So a seat can be used again at the same site, and neither streams nor stored forms need a generation.
The name has one already: `yard-4.17` was asked for at version 17. Only such seats are used again, which keeps the founders, who are the first voters and the cluster's identity.

- A report under a roster from before the holder was seated is an earlier holder's, and is ignored. Votes name their panel already.
- A name that is not listed, and dates from before the roster, is of a retired server. Its folder can go.

After over 3,000 moves, no roster had 20 seats.

## Busy and failing machines

A machine that has just lost its servers for failing is the emptiest, and would get the next. So it is the last choice for an hour. A server leaves a machine that is over 85% only for one that stays under 70%, so none goes to and fro,
and one that fills any machine by itself stays. The wait starts again after each move.
