# Routes below the protocol

**The problem.** Each feature had grown its own way round a link that is down, and each went one or two hops: votes [through a peer](bugs/no-arbiter-through-the-third-site.md), changes that were forwarded,
[questions and shares](bugs/a-ring-of-four-sites.md) for `sync`, marks by hearsay, the judge's reads, an arbiter that made way for a better-placed one, and a flood of requests for a release's findings.
A ring of six stopped `sync`, and a line of five stopped changes to the register. Two tests were expected to fail for that.

**The rule.** `Context::send` takes a route when the link is down. The protocol's test of reach is an echo, which now works end to end, so it sees a full mesh whenever two-way links join the servers at all. Every detour above is deleted.

## Finding routes

| option | why not, or why |
|---|---|
| Flood each server's links | Runs are named at random, so two lists of one server have no order. Ordering them by age fails too: a list that circles leaves out its time on the wire, and so stays young |
| Distance vectors | Every dead server is counted to infinity, and meanwhile its reports circle |
| Reports alone, and the sender chooses the route | Built. A server knows its neighbours' links, so it can report two hops out. Those servers do the same, so it hears their links at first hand, and so on. Nothing is passed on but parcels, and none can loop |

A link between sites costs 16 times one inside a site. By hops alone, a server that had lost one link would as soon cross two oceans as ask its neighbour.

## What does not take a route

- **New batches.** They already move link by link, as gaps. Routed, each would cross the first link once for every site behind it, and an import would be asked for again while it was still arriving.
- **Serving.** A server that is cut off from its neighbours can now hear them through another site. If that counted, it would keep its copies and save at two round trips between sites. It must be *linked* to a majority of its site.

A parcel holds encoded bytes, and not a message: a type that contains itself would let one bad frame overflow the decoder's stack, and a field on every message would cost a healthy cluster a byte each.

## Cost

With every link up, no route is computed, and the only new byte is a flag in each report. The report loses a mark for each site, its best log entry and three empty fields: about 30 bytes with three sites.
While a link is down, reports go over it and round it, and the consensus log's messages go round. A link is given up after a second, so an arbiter that has lost its majority's links is replaced first, as before.

## Checks

`verdicts_syncs_and_changes_get_to_every_site_of_a_ring_or_a_line` has rings of six and lines of five and eight, 80 ms a link, and restarts the arbiter in each. The simulator's rings now have four to six sites, and half are lines.
Its first 2,000 fresh seeds, 800 of them with rings, passed unchanged. A line of five real processes makes a release, an export and users at its ends.

One later seed with five sites did not come to rest in a minute, though no route was at fault. Four servers had to copy over 200 volumes that only the fifth had, and asked every peer in turn for each: 240 ms a volume.
They now ask their own site, and then the peer that gave the last. That takes 85 ms, one round trip, and the seed passed.
