# One repeat took a server's memory

**Found by** a model tester, with `one-repeat-takes-a-servers-memory`.

**How it showed.** A request to repeat a shape of 4 MB 1,000 times took a server, or `loft client`, past 5 GB.

**Cause.** Only the number of shapes was bounded. Every copy's requests were built, and cloned several times, before anything looked at the edit's size.

**Fix.** The size of one copy is counted first, and a repeat of over 128 MiB is refused, in the editor too. The script's server now peaks at 111 MiB, and at 1.1 GB just under the limit.

**Test.** `a_repeat_that_would_take_too_much_memory_is_refused`.

**Cost.** A client could make a repeat of up to 512 MiB, and now needs several.
