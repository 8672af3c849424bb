# A release while edits flow

## The problem

A release must be settled, have no pending definition, include what its maker had saved, and be computed by every site
for itself. At 3,000 edits a second no live layout is ever like that: each server's is at another vector, and the last
second's removals have not been corrected.

## Options

None of the first three was built, so they have no numbers.

| option | why not, or why |
|---|---|
| Stop edits until all is settled | It puts a leader on the path of an edit, for seconds. |
| One server takes a snapshot, and the others hash it | That checks a copy, not a computation. A solver bug at one site would pass. |
| Each server is asked for its trailing copy "at the first cut past time T", as `loft status` does | A request that arrives after that cut gets a later one. Under load, cuts come faster than a slow site answers, so it needs a T in the future, and retries. |
| **The trailing copy at a ruling** | Rulings reach every trailing copy in one order, and nothing can be early or late. |

The ruling is an ordinary change to the register that removes a key which is not there. So it needed no new message, no
field in a checkpoint and nothing to clean up: the trailing worker only shows a watcher the keys that a ruling names.

The register applies a resent change once, but it can still be in two rulings, with edits settled in between. Findings
therefore carry their ruling's number, and only those of one ruling are compared. Without that, a resend would have been
reported as two sites disagreeing.

## Which digest

A copy's digest covers priorities, which no export holds, so a file cannot be checked against it. The release's digest is
the hash of its layout file. Servers compare both.

For DXF and the rest I thought of hashing every format at release time. The full layout's DXF is 120 MB and its draw.io
file 222 MB, on each of nine servers, and a region could still not be checked. `verify --layout` makes the export again
from the verified layout file. That rests on import and export being exact, which held at full size for both formats.

Snapshots are named by the state's digest and not by their own hash, so that two servers whose compressors differ still agree.

## Measured

One machine with 32 cores, shared with other work (load average 110 to 125), nine servers, 60 ms between sites:

| | |
|---|---|
| a release of 250,000 shapes, idle | 5.2 s; 4.0 s of processor at each server; resident memory 543, at most 821, then 561 MiB |
| at 3,000 edits a second | 10.8 and 9.5 s; all 300,000 edits saved, one digest |

The machine was too busy to say what a release does to the latency of edits. The work runs at low priority for that reason,
except the clone, which holds up settlement and nothing else.

## What went wrong

- Releases and history were first subfolders of the data folder. Five tests that copy the folder failed at once, and any
  operator's script might have. They are now prefixes in the flat folder.
- The first comparison listed the first N differences. Under load those were all removals and additions, and none of the 125,865 moves
  showed. The limit is now for each kind.
- It also wrote out 1.4 million equations to compare them. A definition never changes, so only those that one side lacks need it.

## Many at once

A server kept two clones of the trailing copy waiting, and dropped the oldest at a third point, whose release then waited 90 s for a
finding that never came. A longer queue would cost a whole layout for each release, and making releases take turns would need a lock
across sites. But a later point has all that an earlier one has, so a server now keeps only the newest, and answers for a point with all
its findings from there on. Servers may skip different points; the leader takes the earliest ruling at which enough agree, and all
of them examine the last.

Nine releases asked for at once, three at each site, were then all made within 5.0 s (50,000 shapes, the development build, nine
servers on one 32-core machine at a load average of about 145).

## Problems that pass

Beside a generated load, about one release in three was refused for a problem that a drag had made and was about to end. Accepting such problems would release a state that nobody had approved.
So the leader looks at the live layout twice a second until it has none, makes its point, and starts again if the point has one. It refuses once nobody is editing, or a problem has stood for 10 s, or after a minute.
Then 16 of 16 were made, in 9 to 41 s on a loaded machine.

## A part's drawings

A valve is drawn in line with its pipes, and a part's file lacks those outside it. Drawing the part without them would verify, and would show the valve across its line. So a part's exports give such fittings a `facing`.
