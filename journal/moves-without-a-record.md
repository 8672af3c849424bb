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

A machine that has just lost its servers for failing is the emptiest, and would get the next. So it is the last choice for an hour.

My first rule moved a server only when a machine's processes took over 85%. On 60 real machines it never fired, though four machines of a site had four servers in work each and three had none. The processes showed 1.7 of 4 cores
while the machine was 85% busy: half of the cost is the kernel's. And nobody knows at creation which layouts will be in work.

So a machine shares its whole load out among its nodes, and the planner keeps levelling: a node of a layout in work moves if its new machine would still be 10 points less busy than the old is. Each move lowers the busier of the two,
so it ends. In the simulator, eight layouts that share one machine are level among 200 resting ones within 90 s, and none moves in the next ten minutes while loads waver by 5%. It has not been measured on real machines.
