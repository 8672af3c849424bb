# Presence: differences from state, on its own socket

**Problem.** 400 people who each send a cursor ten times a second to everybody make 1.6 million updates a second,
500 times the edits at peak. They must not cost an edit anything.

**Choices.**

- *Its own socket and thread, not the feed.* The feed is encoded once for all copies, and presence differs for each. On
  one TCP connection a burst of cursors would also stand in front of an edit. The price is a second connection a tab.
- *No queues.* The server keeps what each connection was last told, and sends the difference when the socket can take a
  frame. A slow reader then needs no policy. Servers watch each other through the same code, with no view.
- *A cap of 24 as well as the view.* Filtering by view alone is 400 squared again when everybody presses "fit". Those on
  show count as half as far, so that the 24 do not change at every frame.
- *JSON, not postcard.* The page reads it without the WebAssembly core, and the measured volume did not call for less.
- *The rate limit is a pause between reads.* A token bucket that disconnects would punish a client whose frames had only
  piled up in a stall.

**Measured** with `crowd`, 400 real connections to 9 servers, on a 32-core machine at a load average of 115:

| views | bytes a second to a person | to all |
|---|---|---|
| spread out | 153 | 61 kB |
| teams of ten | 3,051 | 1.2 MB |
| everybody sees the whole hull | 7,387 | 3.0 MB |
| everything to everybody (not built: the row above, times 399 / 24) | 123,000 | 49 MB |

One server's presence thread used 3.1 s of processor time in the 39 s of the three runs. It sorts all people once for
each connection and frame. That is the first thing to share between connections if there are ever thousands.

**Not done.** Links between servers carry every person, whether or not anybody at the far end is looking. That is linear
in people, and filtering it would make the servers exchange their people's views.
