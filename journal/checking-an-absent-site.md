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

## Deposits in files, waypoints, creation and an upgrade

Another model, which had written none of these, checked [deposits on disk](deposits-on-disk.md), an interim's waypoints, the first start and what 0.5.0 stored. It found no loss and no wrong answer.

Three clients made `unseen` edits while their site was dead. Each edit made a shape with 12.8 kB of noise and set a counter, and one client's also pulled a tie. At the end a copy at each site had to show every value, with one digest. A planted loss was caught.
No two clients wrote one attribute, so these runs say nothing of the order between rivals. Each row is one run on three sites of three, unless it says otherwise.

| run | result |
|---|---|
| 180 deposits. A file is deleted at each of six servers in turn, and then under a running one | Each noticed, and refilled. Every release named all 180 |
| A byte of a file changes under two running servers, and one server is replaced | The one that read it started again and refilled. The other had not noticed by the return. All edits showed |
| About 290 deposits: a rollback, six wiped or damaged disks, a power cut, and six kills at the return | All showed, and the files went |
| The same with 465 deposits and 200,000 other edits, so that servers refill by patch and copy files, with kills while they do | All showed. See below |
| Two backups during the absence, with and without `--without`, restored and published | All 180, and none of the dead site's own three edits |
| 156 deposits, most taken by 0.5.0, while six servers go over to 0.6.0. The site returns as 0.5.0. Two runs | All showed, before and after the level rose |
| 180 deposits of 0.5.0, and the site is abandoned under 0.6.0 | All 180 took effect |
| Over 500,000 edits with ties during a cut. A server with a waypoint is killed five times, once after an edit from the cut's start, and then has its waypoint damaged and deleted | Seven exports equalled those of a server that never stopped, and the last equalled the settled layout |
| Nine first starts, with up to a server of each site killed, emptied or put back to before its first start | Each gave a verdict within 3 s of the last start |
| Ten creations and restores of a layout, while up to a node of each site is killed, wiped or rolled back | Each could be edited, and gave a verdict |
| Three branches, a freeze, a thaw, notices, a comment and a backup of 0.5.0, upgraded while about 2,000 edits are saved in another layout. Two runs | Alike before, between and after. A branch published the same in the restored backup |

**One wait.** A damaged waypoint condemns its folder as any damaged file does. With five sites of one server, that server was still not serving after 90 s, since it waited for the absent site.
The store now drops such a file as it opens, and keeps the folder's condition. To check it only when it is read, as a waking server does with volumes, would have left a missing or empty file fatal, and a bad volume of it never written again.

**One stall, probably of the test's making.** The first script wiped the next server as soon as the last one served. In one of its four runs with patches `sync` then gave no answer in 60 s, and the servers were idle. A patched server serves at once, and took 10 s more to copy its past, while all three of a site were wiped within 7 s.
That is beyond the covered faults, and [needs a rebase](../docs/replication.md#when-the-past-is-lost). The run's status was not kept, so this cause is not proved. One run that waited for each status's `unfinished` to be empty passed.

These runs left out a full disk, the stragglers' files, and a backlog large enough to be released at a pace.

## Not reached

The editor, TLS, relays, full disks, a rack that stays dead until it is replaced, containers' limits, an hour's cut, and a full ship.
