# Checking an absent site from outside

A model wrote this checker and this entry. It had written none of what it tested: [doing without a site](without-a-site.md), [the packed log](packing-a-long-cut.md), [racks](racks.md), [a day of deposits](a-day-of-deposits.md) and [the way back](a-way-back.md).

## The promises

1. A release, export, bill, problem list, backup or `sync` without a site has every edit that another site had called saved, but for `unseen` ones, which a release names.
2. It is exactly the priority order of its edits, and says what it lacks. A freeze without a site moves nothing.
3. A release never changes, outlives a loss of power, and reaches the absent site. One name is one release.
4. After the return the layout is the priority order of all edits, and the release's maker is told what the returning ones changed.
5. No saved edit is lost when a packed log is opened or refilled, a rack dies, or deposits are released.
6. `abandon-site` works with no arbiter, and loses only what that site alone had. A stranded client puts that in a file.

## The method

Six clients edit six chains of four shapes, and tie and untie their links, at up to 350 edits a second in all. Each edit also sets its client's counter, so any state says which edits it has. The history gives their priorities, and a model of rigid ties replays them.
Commands run beside the clients, at sites drawn at random. The last three backups of a run are restored and judged too. At the end every server is killed, the absent site alone is started, and it must give each release's bytes. The run with racks leaves that out, and the abandonment asks a survivor.
Five planted faults were each caught: a lost last edit, a release that lacks saved edits, a lost shape, a coordinate 1 mm off, and a release whose bytes change.

| run | edits | `unseen` | states replayed | broken |
|---|--:|--:|--:|--:|
| A cut with packed logs. Servers are killed, paused and wiped, and each side loses power | 16,336 | 466 | 83 | 0 |
| The same, with two of six sites away | 20,984 | 852 | 63 | 0 |
| A dead site, and kills during its return | 13,669 | 2,965 | 73 | 0 |
| Two sites race for one name, nine times, while cuts move. One won each time | 8,929 | 0 | 21 | 0 |
| Offline clients return during a cut, with edits from before it | 12,025 | 0 | 101 | 0 |
| One rack at every site dies, three times, and once loses its disks | 11,829 | 0 | 41 | 0 |
| Merged deposits, a loss of power at the other sites, and kills during the release | 22,530 | 14,207 | 31 | 0 |
| Merged deposits, with a second cut during the release | 21,755 | 13,149 | 31 | 0 |
| A site is abandoned after the rest have restarted. The 101 edits that only it had were in rescued files | 4,801 | 499 | 1 | 0 |
| The run with six sites again, with merged deposits | 16,504 | 512 | 78 | 0 |

The last ran on `74bb8485` with both fixes below, the three before it with the first, and the others on `bafb7a56` or just before, when deposits were not yet merged. The machine's load was 160 to 420, so no time was judged. Cuts lasted up to 95 s.
The checker first took exit status 0 of a backup to mean that it was whole. It warns, by design, and the manual now says so.

The earlier scripts pass too: one site of six cut off, a heal on small disks, and an upgrade from 0.5.0 with 1,565 edits saved meanwhile. So do 600,000 `unseen` edits. At their return the other sites waited 0.37 s for `saved` and 0.71 s to see each other, but 23 s for a verdict, and `sync` took 84 s. That was one run, and is not traced.

## What broke

The records found nothing. Both finds came from small cases in which two features meet.

**A freeze moved its shape.** A tie was removed beside a concurrent move. `sync` without the site read 600, and `loft freeze --without` pinned 100, for good. Reads went by the interim, but edits were worked out on the live layout, whose keeps wait for settlement. The first test had frozen a shape with no tie.
Now every route that works from values takes the interim's corrections into its clone. A client works out its edits in place, so its `move` and `freeze` still have the fault, which is a known issue.

**The maker was told too little, as `sure`.** Unseen work comes back in the other sites' batches, so the replay of the absent site's batches missed it. Only the shapes that it named were added, and not those that it pulled along or made.
A spool does not say which batches release deposits. So such a release now gets every change listed, as not `sure`. Marking those batches would give the exact list.

## Not reached

The editor, TLS, relays, full disks, a rack that stays dead until it is replaced, containers' limits, an hour's cut, and a full ship.
