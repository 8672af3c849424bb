# A clock that stood still

**Found by** the model tester `oper`, who was asked to break [the fix for jumps](a-pause-or-a-jump.md).

**How it showed.** During a cut, one server's machine was paused for 25 s with its clocks. For the rest of the cut it told a time 25 s behind, so an edit through it lost to one that was 8 s older.

**Cause.** Readings of clocks that are out of reach are offsets from the server's own monotonic clock. So one wrong clock moved six readings, which outvoted three fresh ones.
The time that the newest edit demands was such an offset too, and never fell. A monotonic clock that ran fast thus gained for as long as the server was up, with no cut at all.

**What I weighed.** Letting old readings expire is less code, but they are what keeps a cut-off site right when its own dates are set wrong. From inside, "my clock stood still" and
"both neighbours' dates jumped" look the same in wall clocks. They differ in what the neighbours reckon.

**Fix.** A report says what time its sender reckons, and a server tells what most of its site reckon. Nobody reckons from what is told, so errors cannot feed back. A demand is kept only while it is ahead of the median.

At first only servers that had heard most of the cluster had a vote. The same tester then restarted a neighbour during the cut, and the wrong server's word counted twice. Now any that serves has one.

**Left.** With the third server down, two were left to disagree. [A later fix](a-server-that-woke-in-the-past.md) breaks that tie.

**Cost.** A few bytes in each report. The time now follows a neighbour's change one report later. A site of one server has nobody to ask, so its own clock counts for as long as it is cut off.

**Tests.** `a_server_whose_monotonic_clock_stops_or_races_during_a_cut_keeps_to_its_sites_time` and those after it, in `crates/server/tests/scenarios/dates.rs`. Each fails without the fix.
