# Relays as copies come

Only the first layout could have relays, and somebody had to start them. The aim is 1,500 copies and 10,000 edits a second on one layout at six sites.

## How many

The rule is now 250 copies and 2,500,000 edits a second for each node, since [the feed's pace](feeds-that-listen.md#the-limit) no longer goes by the rate. The first one came about as follows.

The manual's rule, 100 copies or 1,200,000 edits a second for each relay, is what a relay can bear. It gives three relays to a site of 250 copies. But a relay spaces
its sends by 0.107 ms for each copy, times the rate over 3,500. At 83 copies that reaches the cap of 20 ms, which is twice the whole allowance, and no better than three servers.

| copies for each relay, at 10,000 edits a second | relays at a site | interval, by that formula |
|--:|--:|--:|
| 83 | 3 | 20 ms |
| 40 | 7 | 12 ms |
| **16** | 16, and 3 to spare | 4.9 ms |

Machines with room cost nothing, so the rule is 160,000 edits a second for each node. Copies prefer any relay to a server. One spare machine would therefore take what three servers had shared,
so a site gets at least as many relays as it has servers, or none.

## Who counts, and who remembers

Servers know their relays' copies already, so only servers report. The rate is the median of five samples, since an import or one drag should not bring relays.
Nothing is recorded: the planner compares its plan with the roster. A new planner takes the relays that it finds as needed for another minute.

A silent relay is judged by its site's servers, but without the wait. Judged by silence alone, it would be replaced whenever a cut heals and its machine reports after theirs.

## Copies that are open already

They would not have moved. A copy dials a relay only when it has no second connection, and a relay sheds copies only down to twice another's and eight. Moving every copy costs two
connections each, at every step of a rising load. So a copy draws among all relays, once for each of its connections, and moves only if it has drawn a new one. That is even, by the fewest moves.

## The half that never arrived

In the first run with processes, 104 copies each had a connection to both relays' machines, and the relays counted 55. I looked for the fault in the copy. It was in the door: copies hear of a relay from their
server, a tenth of a second before its machine hears from the directory. Until then that machine passed them on to the server, and they stayed on that detour for good.
A detour now ends when the machine gets a node of the layout.
