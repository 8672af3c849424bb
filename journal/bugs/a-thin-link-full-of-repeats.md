# A thin link full of repeats

**Found by** the model tester `core`.

**How it showed.** After a short cut, a site behind 10 Mbit/s fell two minutes behind and stayed there. The link carried 250 MB for 32 MB of edits.

**Cause.** An answer that fills a gap is up to 2 MiB, and only messages over 3 MiB were announced. So its pieces counted for nothing, and three servers each asked again after 0.3 s.

**Fix.** Every message that takes the second link, which is any over 512 KiB, is announced. While its pieces arrive, nobody at that site asks again. The same run now catches up within 20 s, with 44 MB for 15 MB of edits.

**Test.** `a_full_window_of_a_gap_crosses_a_slow_link_once` in the server's scenarios. **Cost:** a batch of 0.5 to 3 MiB takes one path to each site, and not three.
