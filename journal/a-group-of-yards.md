# A group of yards, on separate machines

The target is six sites, 20 layouts of a million shapes in work and 500 at rest, 5,000 copies, and 20,000 edits a second, within 10 ms of the wire.
One such layout has 18 servers, which fill a 32-core machine by themselves, and the copies need about 2.5 TB. So these questions need more machines:

1. What limits one layout of a million shapes at six sites, before copies or neighbours matter? 18 machines and six hosts of copies answer that.
2. What do relays add to an edit, with 250 copies at a site and 10,000 edits a second? One site answers that.
3. Does throughput double with the machines? Small machines at three sites answer that.
4. Does the whole target end right, how far from the wire is it, and what does losing a tenth of the machines do to it?
   A rehearsal at a fifth of the cost comes first, since the whole can be afforded only once.
