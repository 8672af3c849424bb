# The node: one engine thread, and links that may lose messages

The server is a state machine that tolerates lost and reordered messages. The node's job is to keep anything slow (a
socket, a disk, a snapshot) away from it. All figures are from a shared 32-core virtual machine, most of them under a
load average of 40 to 100 from other work, so tails say little.

## Where `--wan-ms` waits

The target leaves 20 ms above a 40 ms wire delay, so the delay itself has to be exact. 500 sleeps of 4 to 5 ms each:

| | late by, p50 / p99 |
|---|---|
| tokio's timer | 1.16 / 2.09 ms |
| a thread's `recv_timeout` (chosen) | 0.13 / 0.19 ms |

So delayed messages wait in the receiver's engine thread, which sleeps that way anyway. Delaying at the receiver also
means that killing a sender does not recall what is "on the wire". End to end, 6 copies at 200 edits a second on 2,000
shapes had a `visible_ms` p50 of 3.04 ms with no delay and 43.49 ms with `--wan-ms 80`: 40.45 ms added. The delay does
not apply to connection set-up, and there is no model of bandwidth.

## Bounding a slow copy

A plain byte limit on a copy's queue cannot work: a snapshot or an import may be larger than any sensible limit, and the
copy would be dropped, return, be sent it again and be dropped again. "Always admit one message" fails too, 2 ms later,
when the next piece of feed finds the queue over its limit. The rule is the limit plus the largest item queued. This was
reasoned before it was written, not found by a failure.

## Two connections to each peer

With one, reports queue behind a checkpoint or a 25 MB import, and on a slow link that is an election. Interleaving
frames on one connection would still leave them behind the kernel's send buffer. So messages over 512 KiB take a second
connection. The cost is that a report can overtake a large push, and the peer may ask for it a second time.

With the full layout, a wiped server was serving again in 1.3 s and a restarted one in 2.6 s. A copy that saved an edit
every 7 ms meanwhile had a `saved` p99 of 12 ms, against 8.5 ms in calm. Its worst was 95 ms, around the wipe.

## A failed disk does not end the process

Exiting is simplest, but a full disk usually takes no log line either, so the reason would be lost, and `loft up` restarts
nothing. The process stays up to tell copies and `loft status` why, and starts a new server on the folder every so often.

## The allocator: measured, not changed

Resident memory (MiB; MB for a copy) after importing the full layout into one site of three servers, one run each:

| | servers | `loft up` itself | a copy, at the end of 10 s of load |
|---|---|---|---|
| glibc (kept) | 793 to 962 | 506 | 299 |
| mimalloc | 752 to 782 | 401 | 314 |
| jemalloc, background threads | 611 to 618 | 25 | 306 |

jemalloc gives back the import's garbage. It does nothing for copies, which are what there are 400 of, and adds a
configure-and-make build, so it is left until the layout's own memory has been worked on.

## What was wrong

- A node restarted 0.3 s after SIGKILL failed with "address in use" in the fault tests: a killed process holds its port
  and lock until its fsync returns. It now waits for them.
- A test of one-way cuts expected `reachable` to mean "heard from". It means both ways. Its replacement then read a
  server's view before every node had read the cuts file, and failed 2 runs in 12. Both were the test's mistakes.
- To see that the four bad-disk tests can fail, the store was made to report every folder as intact. All four caught a
  server that served without a saved edit.
