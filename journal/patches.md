# Patches

After a 30-minute partition, 400 copies took 50 s to agree, and could not save for 28 s of it. Each server loaded a peer's whole
checkpoint as a second layout and merged it, then made a snapshot, and then every copy loaded that.

| option | a copy's cost | why not |
|---|---|---|
| Stream the edits | 5.4 million edits | It grows with the partition |
| Merge a checkpoint, and reload (as it was) | 5 MB, 2 s, two layouts | The figures above |
| The server merges a checkpoint, and sends copies what changed | small | Not built. The feed would have to wait for the server's merge, and a copy that came from another server has things that the difference does not mention |
| **The peer leaves out what the asker has seen, and the same bytes go to copies** | 1 MB, 0.3 to 0.9 s, in place | chosen |

Every write, shape and constraint already carries its writer and time, so the table of writers says what is new, with no log.
Removals leave nothing behind, so the patch lists all 950,000 live identities. That is a byte each before compression.
The price is that each copy walks its own identities once.

A patch is valid for any layout that has its base. So it enters the feed the moment it arrives, before the server's own layout has
merged it, and one server's patch serves its whole site. Without that sharing, a server's next batch would depend on edits that its
neighbours lacked, and saving would wait for the slowest.

## What needed care

- Copies forget retired writers, and would take such a writer's removed shape for a new one. The patch reminds them of the base's
  writers. If a retirement falls between the base and the merge, copies reload instead. I took both guards out to see whether the
  simulator would notice: 7 of 3,000 seeds failed.
- Reading the dialling code, I saw that the small link between two servers can return before the large one, which then drops the
  patch. I did not see that happen. Large messages now outlast one attempt to dial.

## Measured

Nine servers and 15 full copies on one machine at a load average of 80, 80 ms round trips, 3,000 edits a second, a 5-minute cut. Every
server had merged 0.5 s after the heal, and the last copy showed the last edit about 1.3 s after it. No copy reloaded, none left its server
during the heal, and nothing was overdue. The slowest acknowledgement took 1.0 s, and the copies grew by 1%.

Two later runs, at load averages of 119 and 276, made so few and so large batches that some servers stayed under 100,000 and streamed
the gap. The last copy then took about 3 and 5 s. So a server now weighs the threshold by the size of the batches in the first
window that it reads. That has been tested, and not timed.

## Not done

Merging in pieces, so that colleagues' edits flow meanwhile. A part of a patch is not a set of whole edits, and a copy may show
nothing else. So each copy stands still once, and the target of 100 ms for other people's edits is missed for that moment.

## Where the seconds of a heal went

On separate machines, servers had merged 1.5 to 3.9 s after the heal, and making a patch takes 0.15 s. The cuts of `loft up` drop messages and leave
connections open, so they could not show why. I put each site in its own network namespace, joined them by a program that delays and drops packets,
and logged each step.

| what the log showed | change |
|---|---|
| Links came back up to 1.1 s after the heal, since TCP repeats a lost first packet only after a second | A further attempt starts every 300 ms |
| All nine servers asked for a patch. One peer made three in a row, and one site's came after 3.6 s | A site's servers ask in turn |
| A request was never received, and its timeout is 2.4 s. The first report after a partition echoes the last one from before it, which passed for a link that works both ways | One echo of an old report does not count |

I found the last cause by reading, after seeing the lost request; a test shows the false echo. The last server merged after 3.7 s before, and afterwards after 0.8 s at a load
average of about 40 and 2.8 s at about 100. Those are single runs with different cuts and small patches, on a machine whose load decided more than the changes did.

Merging itself is no quicker: 0.16 to 0.23 s, and 0.08 to 0.13 s to solve. Its profile is flat, with no function over a tenth. But copies that share a process merge one to a core,
and those that waited neither sent edits nor took acknowledgements. They now do both, from the queued feed, so a save waits for one merge and not for the whole queue. I did not time that with many copies.

## The hour with 400 copies

We expected those changes to bring the heal under 5 s, from 5.2. It took 7.1 s. Two servers' logs show the patch merged after 1.7 and 2.7 s, and the slowest
`local_ms` of the hour, 1.0 s, is a copy's merge. At four copies to a core that accounts for the rest. The earlier run was on other machines, so the two do
not show whether the smaller copy merges more slowly. A core for each copy should give about 4 s, which is a sum and not a measurement.
