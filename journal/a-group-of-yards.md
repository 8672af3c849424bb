# A group of yards, on separate machines

The target is six sites, 20 layouts of a million shapes in work and 500 at rest, 5,000 copies, and 20,000 edits a second, within 10 ms of the wire.
One such layout has 18 servers, which fill a 32-core machine by themselves, and the copies need about 2.5 TB. So these questions need more machines:

1. What limits one layout of a million shapes at six sites, before copies or neighbours matter? 18 machines and six hosts of copies answer that.
2. What do relays add to an edit, with 250 copies at a site and 10,000 edits a second? One site answers that.
3. Does throughput double with the machines? Small machines at three sites answer that.
4. Does the whole target end right, how far from the wire is it, and what does losing a tenth of the machines do to it?
   A rehearsal at a fifth of the cost comes first, since the whole can be afforded only once.

docs/performance.md has the figures for 3 and 4. All five clusters took 615 core-hours, and the last of them 470.

## 1. One layout at six sites

| edits a second | p50 | p99 | a server's engine, ms/s |
|--:|--:|--:|--:|
| 50 | 51 | 62 | 105 to 140 |
| 530 | 59 | 74 | 265 |
| 10,000 | 64 | 83 | 490 to 540 |

I expected a million shapes to matter. They cost memory, 1.1 GB a server and 0.5 a copy, and nothing that showed in time. Twenty times the edits cost twice the processor: a server pays for messages.
The engine's profile was flat, with nothing over 3%. An fsync took 0.5 to 0.9 ms, and a bare round trip in a site 2 to 3.

I weighed sending a batch across before it is saved, which would overlap the two sites' fsyncs and save a hop. Sealing a stream rests on unsaved batches never leaving their site, and the word that it is saved
would be a second packet on every line. It was not built.

## 2. Relays

With 13 copies each, 19 relays took 0.2 to 0.35 of a core and sent 6,000 packets a second, and a copy took 0.1 to 0.13. I gave the machines back before I saw that the latencies had not been collected.
I made the same slip with one host in question 3.

## The rehearsal

60 machines had eight layouts in work and 200 at rest. All ended right, but p99 was 260 to 950 ms. At one site, four machines had four servers awake and three had none. Resting seats had counted like busy ones, and
the servers' own time was half of what they cost their machine, so none looked overloaded. That led to levelling by the whole machine's load, and to [the beat](one-beat.md).

In the full run nearly every machine had two servers awake, and a small layout's p99 was 75 to 123 unless it lost a site. Levelling, the beat, [bundles](packing-the-lines.md) and a fifth more machines for each server all came in between,
so I cannot say what each gained.

## What the full run left

- Levelling never came to rest. It probably chases the time that hosts withhold, which varied from 0 to 48% between machines. Verdicts had a p99 of 200 to 580 ms in the rehearsal, without it, and up to 1.4 s with it.
- Levelling went on for 40 s after the power loss. The four layouts without a site's majority waited 175 to 210 s to be rebuilt, where 120 would do.
- Relays go by the present rate, so 1,500 idle copies had few when the load began.
- The last of 1,500 copies is the one on the worst host. Hosts with a core for each copy would say more about Loft, for twice the price.

## The second run

[Saving by proxy](a-site-that-saves-by-proxy.md), [levelling that ends](levelling-that-ends.md) and relays that follow the copies each answer one of those faults, and each has been tried only in a model or on 18 processes.
Do they hold on hosts of uneven speed, with 1,500 copies on one layout, when a tenth of the machines lose power? Levelling chased noise only with all 20 layouts on shared machines, so that takes the same 354 again.
The 500 layouts at rest have no part in it, and took most of the time to make, so they are left out.

It took 766 core-hours, of which about 200 were spent idle after an interruption. docs/performance.md has the figures.

- **Relays were there in time.** The busiest layout's first 10 s had a p99 of 696 ms, where it had 5,600.
- **Verdicts were quicker,** with a p99 under 310 ms in 16 layouts of 20. That fits levelling that ends, but I did not count the moves.
- **The busiest layout was two to three times as slow afterwards.** A bare round trip was nearly twice as slow at p99. Three hosts of 60 took about 200 ms or more to reach their own copies, and five of the six slowest were at one site.
  It had over 130 relays. The later build also has no pace by rate, and holds a batch for its bundle. I cannot tell those from the hosts, since the two builds did not run by turns. They should have. The feed's pace has since been put back, untimed.
- **`loft status` called many lines full** that had no limit. A server that waits for its processor sees the same delay as a queue would give.
- **The power loss was not measured.** I set it going too late, and it fell after the last edit, while some layouts were still syncing. Those ended right.
