# Racks

## The problem

Saving needs two of a site's three servers, and `sync` needs a majority of every site. The planner chose machines by memory and
processor alone, so two of a layout's three could stand in one rack. When that died, edits went on through another site, after 0.6 s,
but `sync`, exports and releases waited until an operator wrote off what only those two had saved. With three equal racks and a
blind choice, seven sites in nine have two servers in one rack.

## The options

| | why, or why not |
|---|---|
| Save at two sites before acknowledging | A dead rack would then hold nothing alone. But each save would cost a round trip of 80 ms, and a cut-off site could not save. Not built. |
| Five servers at a site | Two may die, but a blind choice still puts three in one of three racks more often than not. It costs two thirds more. Not built. |
| Write off by itself after `replace-after` | It loses saved edits unasked. |
| **Name the racks, and keep servers apart** | It changes no protocol, and costs nothing for each edit. |

## The rule

Of the machines that the planner would take anyway, it takes the first sound one whose rack has the fewest of that site's other
servers. New layouts, replacements, drains and relays all go through that one function. A server moves for its rack only if the new
rack has strictly fewer of its peers, and levelling may not make that number worse, so no two rules undo each other's moves.

- **It waits for a machine in the right rack that is receiving another server.** Taking the next best at once would cost two moves,
  with a time between them in which one rack's death stops `sync`. The price is that a dead machine's servers are replaced only as fast
  as its own rack can take them, where there are just three.
- **With three racks, a dead one's servers are replaced in the other two,** and move back later. Leaving the site at two servers would
  keep them apart, but then any one machine's death would stop `sync`, where now it takes one particular rack's. The warning shows meanwhile.
- **Memory comes before racks.** A move to a full machine would have that restart its largest server.
- **A machine with no rack is alone in its own.** The other reading, that all such share one, would send a server of every layout to the first
  machine that is given a rack, and would warn every cluster that has never heard of racks.
- **The warning is about where the servers are, not about how many racks there are.** So it also covers servers that `loft serve` runs,
  a rack with no room, and a rack that is dead.

## Where it is stored

The first thought was a field in the machine's record. But a `loft serve` machine has no record, and one that is written for it outlives
its server, and pins its address. So a rack has a key of its own, `racks/NAME`, and a directory from 0.5.0 reads as it is.

0.5.0 refuses a join that has a field which it does not know, and a refused machine ends. So below level 8 a machine joins without its rack,
and tells it once the level rises. A new cluster has no level for its first moment, so some of its machines took that way too, and
`loft up --racks` took 11 s where it took 2 without: a change of level was no news to a machine, which heard of it when its long poll ran out. Now it is.

## A rack's death, measured

`bench/racks.py` stops every process of the arbiter's rack with SIGSTOP, so no connection closes, and leaves them so through the final `sync`.
These are development builds, on 32 cores whose load was 130 to 320 from other work, so the controls matter. Each figure is the longest
in the ten seconds around the fault, in ms, for each run in turn. Every run ended with one digest and nothing lost.

| | saved | seen by all | verdict |
|---|---|---|---|
| Three sites 80 ms apart, 18 machines, 30 copies, 3,000 edits a second: a rack dies | 107, 91, 232 | 181, 158, 250 | 471, 414, 423 |
| the same, and nothing happens | 199, 112, 127 | 250, 186, 185 | 203, 218, 216 |
| One site, 300 copies on six placed relays, 200 a second: a rack dies | 449, 298 | 451, 352 | 152, 167 |
| the same, and nothing happens | 230, 210 | 236, 241 | 159, 81 |
| One site, 100 copies on 18 relays, 300 a second: a third of all nodes are stopped by hand | 319, 173, 129 | 449, 334, 142 | |
| the same, and nothing happens | 120, 187 | 153, 191 | |

Without relays the fault cannot be told from the noise, but for the election. A copy's two connections are to different servers, and so to different racks.

**With relays it missed 200 ms.** A copy drew its two relays at random, so about one in nine had both in the dead rack. It tries a third after 60 ms of
silence, which is in that rack too for about a quarter of those, and each such try costs a timeout.

## A copy's two relays

| how a copy could know racks | why not, or why |
|---|---|
| List a site's relays rack by rack, and take a second that is a third of the list away | Relays come and go one at a time, racks are unequal, and a third try needs to know more |
| A field in the roster and in the list of nodes | Two stored and sent forms, the cluster file and the page's setup would all change |
| **A relay's name ends with its rack** | Built. Names already reach every copy by every way, and older programs see only a longer name |

The second connection, the third try and each next relay of a round go to another rack if there is one. Two can still meet in one, when a copy moves to a new relay or the other racks do not answer. It then draws again every 5 s.

A name never changes, so a relay whose machine is given another rack is replaced. So is one that could be in an emptier rack, as after a rack's return, which nothing did before. The site has one too many for a moment, so no copy loses both.

`loft-sim delays --relays 6 rack-down` stops a rack at every site. With 150 copies the slowest edit took 115 ms before. With 400 it now takes 72 ms. The simulator's handshakes are quick, which may be why it never showed the half second.
The first run on real processes placed no relay at all: a node checked names with only one dot, which neither model does. The test of relays now has racks.

With one site, 310 copies on six relays and 200 edits a second, at a load of 150 to 590, the longest wait to see an edit around a rack's death was then 103, 270 and 141 ms. In the controls it was 253, 631 and 80. So the death can no longer be told from the noise.

## Containers

Linux shows a container the whole host's memory and load. A machine now takes the least limit of its control group and those above it, of either version.
The standard library already heeds a quota of processors, but rounds it to whole cores, and has nothing for memory. So the groups' files are read
directly. A machine that has only some of its host's cores no longer marks its servers' load up by the host's, which had counted
other tenants' work, up to three times over. The tests read made-up trees of such files, and no real container was tried.
