# Floods: slow a backlog down, refuse the rest

**Problem.** One client must not slow the rest, yet a laptop may return with a million edits, and an import is one edit of
hundreds of megabytes. No threshold tells those from a flood.

**At first edits were paced, and never refused.** (The last section changes that.) A copy leaves a server that saves nothing for 150 ms, so holding back a whole message
would send the flood round the site. The node passes a message on 64 edits at a time, and its author sees steady progress.

**First try:** 5,000 edits a second with a burst of 1,000, and refusals answered at once. `bench/flood`, two rounds, on a
machine at a load of 70 to 110:

| flood | got through in 9 s | others' p99, ms |
|---|---|---|
| none | | 6.9, 10.6 |
| edits | 45,000 | 11.9, 27.0 |
| requests with a token | 6,500 answered, 117,000 to 172,000 refused | 16.9, 18.2 |
| requests with a wrong secret | 110,000 to 180,000 refused | 13.3, 21.2 |

Two guesses were wrong. A refusal is cheap, but at up to 20,000 a second they share the threads that send the feed. And
pacing is not free for the paced: the servers logged that nearly every flooded edit had missed its cut, which would also
have happened to any script that pipes in more than about 6,000 edits.

**Kept:** refusals wait 50 ms, which cut their number about thirty times and left the others' p99 within the noise. The
first 20,000 edits pass at 15,000 a second. That costs the others about 8 ms of p99 during a flood. The figures are in
`docs/access.md`.

**Also found.** A viewer's copy with an unsaved edit was welcomed, refused and welcomed again about every millisecond,
because a welcome resets the back-off. It now waits 5 s after a lasting refusal.

**Left out.** A limit on the rate of new connections from one address. On one machine, or behind one router, nodes and
clients share an address, and a storm of honest reconnections would then keep a restarted server from its peers.

**A limit that starved an import.** Importing 2.5 million shapes as a named user was still "saving" after six minutes. The
connection changed each time that the message's last frame arrived. That frame was decoded in the task that also sends the
connection's heartbeats, which would make the server look silent. A copy's growing patience should get past that, but the
byte limit made each resend wait about half a minute, and patience wears off in 10 s. Decoding now has its own thread, the
wait is at most 5 s, and a copy allows more silence while much is in flight. The three were changed together.
Afterwards the import went through on its first connection, in 225 s with a debug build on the loaded machine.

## Refusing a flood after all

**Problem.** Every other limit gives a quick refusal. A flood of edits was only slowed, so its sender learnt nothing until a
million were queued, 200 s behind. The first paragraph is right that no rate tells a laptop from a flood. Two other things do.

| option | why, or why not |
|---|---|
| The node refuses past the rate | It would refuse the laptop, whose edits are already applied and must be sent anyway. |
| The copy keeps a rate of its own | It would refuse bursts that the node would take, and cannot see the user's other copies. |
| **The copy counts unsaved edits made since it connected** | A backlog is older than the connection. The count rises only when the node really is behind. A refusal comes before `applied`, so nothing is lost. |
| **The node refuses a sender that does not wait** | Our copies never have over 64 KiB unanswered, even with a million to send. So a connection with 128 KiB waiting is not one of ours. |

Both of the last two are kept, since a modified client would skip the first. The node had to start reading ahead: before, a flood waited
in the socket's buffers, where it could not be seen. The charge for a frame's size moved behind that queue, or the reader would
have been paced along with the rest.

**Measured,** once each, with a debug build at a load near 60. Of 300,000 edits piped into `loft client`, the first refusal came
after 0.8 s; 81,598 were applied, and all of those saved. Twenty copies with one secret played 30,000 edits a second for 15 s
through a relay, two of them returning from offline, with no disconnection. `bench/flood` still gets 56,000 through in 7.5 s.

**Left.** A new connection makes all that is unsaved a backlog, so a flood gains 50,000 at each failover, up to the million. A
sender that keeps to the window is a laptop as far as a node can tell, and is only paced.
