# Hearing a slow line

**The problem.** Two scripts put a steady, lossless line before a copy.

| case | 0.5.0 | now |
|---|---|---|
| opening 20,000 shapes, 390 kB, at 256 kbit/s | eight downloads, 49 to 62 s, "the server has gone silent" | one, 12 s, which is the line's time |
| one edit behind a colleague's paste of 700 kB, at 1 Mbit/s | about 80 new connections in 10 s | one, in 11.7 s |

**Causes.** A copy hears only whole frames, of up to 256 KiB. One takes 8 s at 256 kbit/s, and a node that is silent for 100 ms is left.
The first guess for the storm was a limit that failed to double. By reading, it does double. But once the first connection has failed, the copy also dials for deposits, each server answers at once that it can serve this copy, and a refusal doubles nothing.

| option | outcome |
|---|---|
| count the bytes that the socket has read | Exact, but a browser's WebSocket shows no part of a message |
| longer limits | Every failover would pay for them |
| small frames alone | TLS passes on whole records of 16 KiB, which is 0.5 s here. Smaller records would cost every line |
| **small pieces, and time for the next** | Chosen |

A node sends a copy any frame of over 16 KiB as one byte, flushed, and then pieces of 16 KiB. The byte says at once that a message has begun. While one is unfinished, the copy allows 4 s for each piece, makes no deposit, and names the download if its edit waits. Decoders always took pieces of any size, so this needs no level, and the feed is still encoded once.

**Cost.** One more copy of a large frame and one more write for each connection. A node that is paused in the middle of a message is left after 4 s, unless the second connection finishes that message first. A node that is killed closes its connection, and is left at once.

**Left.** Both connections bring the paste, so it takes twice the line's time. A long run of small messages on a full line is still met only by limits that double.
