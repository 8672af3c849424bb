# Comparing fairly

A comparison is easy to win by accident. These are the places where our first version was wrong or unfair, and what we did.

| what we saw | cause | now |
|---|---|---|
| Loft was "wrong" on links with three attributes. | Our expected answer was. After writes at both ends, the older write still outranks the third terms, so one of those gives way. DeltaBlue forgets an edit once it is released. | The third terms hold the newest writes, where the two rules agree. |
| loro merged 6,000 edits a second and grew 7.5 KB an edit. | It opens lazily, and we charged the decoding that it had put off to the first 30,000 edits. | A third of the script is untimed. We report opening both with and without reading every shape. |
| loro was 5 to 10 times slower in batches. | `import_batch`. | It imports one edit at a time. |
| Loft looked slower in batches than singly. | The two ways were given different stretches of the script, on a busy machine. | They take turns, 256 edits each. |
| Hocuspocus took seconds, where an earlier measurement on other traffic had found 73 ms. | We suspected our player. But the server's one thread is 98% busy, while the busiest player with shared copies is under a third. The top of its profile is socket writes, Yjs's state vector of 400 authors, and garbage collection. | The table shows how busy both are. Gathering updates for 10 or 30 ms did not help beyond the spread between runs. |

Our DeltaBlue matched a C++ one measured before the build on a plain drag (0.09 and 0.12 ms, against 0.11 and 0.16), and was
4 to 7 times quicker than it between far ends. We kept the quicker one as the bar.

The generated ship flattered the solver. Its blocks that are not rigid are mostly rigid pieces, so nothing had shown that a
group with no rigid link at all was 6 to 190 times slower than DeltaBlue. The first run of `bench/run solvers` did.

One check missed. Undoing a pasted ship, in either order, grew in step with its size, and we reported nothing quadratic. A
review then found that deleting a bare chain from its far end was. That is now one of the timed jobs.
