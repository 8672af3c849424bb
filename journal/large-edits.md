# Large edits

## The problem

The layout of 2.5 million shapes is imported as one edit of about 360 MB. Over 100 Mbit/s links with 0.1% loss it had not reached the other
sites after 100 s. One crossing should take 29 s. Reading the code gave two reasons:

- The origin sent it to each of a site's three servers.
- Each of those saw in the origin's reports that it lacked something, and asked for it. After 300 ms without an answer it asked another
  server, and each server that was asked sent all of it.

## Making it smaller

| option | size | against |
|---|--:|---|
| compress on the link between servers | the same as the last row | the log, the feed, each relay and each copy still get 360 MB, and it is compressed again for every hop |
| send a snapshot or a patch in its place | about 50 MB | the history and the trailing copy need the edit itself |
| split it into many edits | | an import is promised to be all or nothing |
| **deflate it in `Edit::encode`** | 89 MB | a short edit could stand for much work |

Only the last was built. It changed nothing outside the layout crate, since everything else treats an edit as bytes after its heading. The
objection is real, because nodes check a short edit in line, and count quotas in bytes. So a stream must be at least 1 MiB, and inflate
at most sixteenfold. An edit that would compress better than that is sent plain.

## Sending it once

A timeout in proportion to the size needs a guess at the link's speed, and is either too short on a slow link or too long after a loss. So the
receiver goes by progress: the sender announces the message, and each 256 KiB that arrives renews the wait. The announcement goes to the
whole site, because the servers that are not being sent anything are the ones that would ask.

An import also sat in the log's queue and the live lane's at once, which by itself passed the 64 MiB at which a server sends its copies away. A
job now counts for a third of that at most.

## The rehearsal

One server at one site, and two and a relay at another, in two network namespaces with 100 Mbit/s between them and 80 ms added by the servers.
There was no loss. The machine was shared, at a load average near 40.

| | |
|---|--:|
| bytes on the link, for the whole import | 89.7 MB |
| reading, solving, saving, verdicts | 8, 41, 26 and 30 s |
| the importer's memory, and a server's, at most | 9.3 and 9.8 GB |
| a server and a copy afterwards | 4.7 and 2.4 GB |
| `visible_ms` p50 and p99, two copies, 3,000 edits a second | 42 and 46 ms |

That run hid a stall. Each of its two copies nearly always had an unsaved edit, so neither checked a slice's digest. The servers did, and verdicts
had a p99 70 ms above their median. A slice was a fixed 251st of the layout, found by reading every shape in hash order. Slices now have at most about
1,100 shapes and are found in one sweep: 8 ms at full size and 18 ms at ten times that.

The relay left its server once, which had been silent for 60 ms while it copied the edit into the feed. It then had its copies reload, which is
quicker than applying the import, so we left that.

## With loss, it crossed four times

That rehearsal had one server at the origin's site, which hid a race. A second used three at each of two sites, joined by a small program that
delays packets by 40 ms, caps them at 100 Mbit/s and drops 0.1%. The edit was the full-size import, 8.3 MB deflated.

| | the import took | MB sent by 3 s later |
|---|--:|--:|
| before any of this | 22 s | 236 |
| announced when it is sent | 9.5 and 10.2 s | 39 and 47 |
| announced before it is saved (a build with assertions) | 12.9 and 12.4 s | 11.5 and 10.9 |

The origin announced the batch when it showed it. Its neighbours can show it sooner, and the far servers then ask them. We inferred that and did not trace
it, but a scripted test reproduces it, and announcing earlier ended the extra traffic.
