# Tests in lanes

## Problem

`scripts/test` took 34 minutes on 32 cores. It ran 21 steps in turn: 680 s of `cargo test`, which runs its test programs in
turn too, 470 s of Chromium two files at a time, and 210 s to build and test the solver under a second profile.
The goal was 12 minutes from a fresh clone, with no check dropped, no seed lost and no retry.

## What was measured

The first run in lanes, from a fresh clone, shared the machine with eight other builds, at a load of up to 220. It took
589 s, and 129 minutes of CPU, which is 4 minutes of 32 cores. So the work had never been large. It had been queued.

| step | took | ended at |
|---|--:|--:|
| the build, with the WebAssembly started first | 232 s | 233 s |
| 247 tests on real processes, 16 at a time; the longest took 184 s | 225 s | 458 s |
| 1,176 other Rust tests | 270 s | 503 s |
| the simulator's seeds | 299 s | 532 s |
| 165 tests in Chromium, 8 files at a time; the longest took 58 s | 332 s | 565 s |
| `bench/` and `experiments/` | 570 s | 571 s |
| planted faults, of which the tests were 28 s and the rest a starved build | 588 s | 589 s |

The changes were not timed one by one: on that machine the noise would have been larger than most of them.
A second run, with the unit tests under both tunings and the load at up to 400, took 775 s and 158 minutes of CPU.
Without debug information and incremental builds, the target folder is 5 GB.

## Decisions

**Lanes in the shell, and not `make -j`.** A lane needs a priority, a Cargo folder of its own, and to go on after a failure. What
lanes share, such as the build, is run by the first that needs it, under a lock. So any lane can be named alone. I did not build the other.

**Seeds are not cut into shards.** That was the plan, with a merge of their tallies for the coverage checks. But each seed test
already spreads over every core and merges its tallies. It only had to run beside the tests that wait, so it got a lane.

**The browser's files are not split.** That was the plan too. The lane is bound by its total, and no one test is over a minute.

**Priority, and at first no quiet period.** All that only computes runs at niceness 12 or 19. My first choice was 5 for the unit tests, which
is ahead of the work that servers do at 10. I also put the planted build at 19, where 160 threads of seeds starved it, and it ended last.

**One rule for ports, and not a range for each lane.** Ranges would not have kept two tests of one lane apart. `loft up` already
claimed its ports. That rule had three copies in Rust, the browser's harness counted up from its process id, the fault scripts probed
and hoped, and two tests bound port 0 and let go. Now all claim.

**Two tests failed only under load.** `loft cluster add-relay` gave up when no server had answered in 3 s, though other calls
wait 15. It now waits that long for a first answer, and still only 3 s for the slower ones. And at a load of 400, a relay lost its server and
sent its copies away, as it should. The flood test's bare socket then waited for ever, where a client would have sent again. Now it does, and checks that it was refused only once.

## A quiet period after all

With 446 tests on processes and 309 in Chromium, two runs in a row on a fresh machine each failed in one test, which had passed in every run of ours.
Priority shares out neither disks nor the scheduler's latency, and the load was 200 to 300. So those lanes now wait for all that builds or computes, but for the models, whose long tail left room for them anyway.

That makes a rare race rarer, and does not remove it. To find the second, `an_upgrade_raises_the_layouts_that_rest_or_are_archived`:

| tried | failed |
|---|--:|
| the test again, at a load of 60 to 90, with and without priority | 0 of about 560 |
| 430 restarts of machines whose layouts kept waking and resting | 0 |
| every `fsync` stalled for up to 1.5 s in each 5 s, which was our first guess | 0 of 120 |
| **a preloaded library that sleeps up to 0.4 s at one `send`, `recv`, `writev` or `connect` in 150** | 6 of 120 |

It was a bug. A server that came to rest while its machine asked it for leave gave no answer, and `loft cluster upgrade` took that for a refusal. It now asks again.
**Load does not find such races, and threads that stall by themselves do:** load slows both sides alike. One stall in 600 calls, over the whole lane, failed that test at once, and two more.
A flood was no flood, since its sender made a call for each frame. The other has 104 copies on two threads, which were then hardly ever awake.

## From 17 minutes towards 10

A fresh run had grown to 16 to 18 minutes on 32 idle cores. No idle machine was at hand, so I counted processor time, with a wrapper round `rustc`.
The machine's load was 50 to 500, which inflates every figure here. Each was taken once.

**The build was the largest part:** 9,470 s, or 5 minutes of every core. It ended with `node` and `loft` nearly alone, for 175 s.

| at `opt-level = 2` | s |
|---|--:|
| our libraries, native and for WebAssembly | 3,010 |
| 74 programs of integration tests | 1,870 |
| dependencies | 1,670 |
| 57 programs of unit tests | 1,360 |
| the program, the simulator and the benchmarks | 620 |
| linking the WebAssembly | 400 |
| examples | 180 |

I built the simulator in four ways, and ran 74 seeds of every family in each:

| | build, s | run, s |
|---|--:|--:|
| level 2 | 1,640 | 121 |
| **level 1** | 940 | 135 |
| level 2, `lto = "off"` | 900 | 148 |
| level 1, `lto = "off"` | 760 | 182 |

Tests run for about as long as they build, so the last two lose what they gain. Level 1 is the profile `checks`, with the solver, the models, hashes and packers left at 2.

| change | gain |
|---|---|
| the profile `checks`, and no examples, which Clippy checks and no test runs | the native build's `rustc` takes 3,950 s in place of 8,330 |
| `planted` shares that build's folder and features | it builds four crates, and not the core and its dependencies again |
| the refusal of planted faults is checked with the workspace's features, and lints use level 0 | dependencies are checked once; not timed |
| `plans` is a lane | it no longer follows the 220 s of known issues |

**Seeds beside the clusters were slower.** They and the models kept to half the cores, under `SCHED_IDLE`, so that the tests in real time need not wait for them. In the one whole run, on a machine that had other work, the browser's tests ended at 1,035 s and the seeds at 1,246.
The models had not ended at 1,300. So the seeds have every core again, before the quiet period.

**Fewer test programs was a wrong guess.** Linking is not their cost. Each compiled the core's generic code again, and at level 1 Rust shares that between crates. The 74 now take 640 s, and merging the small ones would save under a third of that.

**What stands in the way of 10 minutes** is the quiet period itself. At a load of up to 300, three tests of `loft chaos` took 286 to 360 s, and a fourth was stopped at 430 s. They mostly wait. The first 362 tests on processes summed to 6,300 s, which is 390 s at 16 at a time. Two of those failed at that load, and were not looked into.
The lasting faults could be dealt into six tests in place of three, and more tests could run at once. Both change what runs together in real time, so each needs many runs on an idle machine first.

## The thresholds

Debug assertions lowered 17 constants. So the simulator, the real clusters and the browser's servers never ran the solver that ships.

| option | why not, or why |
|---|---|
| pass a `Tuning` to every constructor | Layouts are made, loaded and rebuilt in some 30 files, most of which have no use for it. |
| a static for the process | The simulator runs seeds of both kinds at once, on many threads. |
| read a thread's tuning at each use | A layout that moves to another thread would have its index read with the wrong block size. |
| **a thread's tuning, copied into what it shapes** | Chosen. Caches, which may change at any time, read the thread's. |

The three thresholds that are divided by are held as powers of two, so no solve gained a division. Under Callgrind, release builds
before and after took 7,703 and 7,716 million instructions for `loft-bench` on 10,000 shapes (0.17% more), and 423.80 and 423.81 million for `worst Chain Drag`.

Drawing by seed alone would have halved what each tuning sees, and left tests without seeds only the shipped one. So the unit tests
run twice from one build, and `LOFT_TUNING=small` swaps the draw. The simulator's seeds each run once, as before. Real clusters now run only what ships.
