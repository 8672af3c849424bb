# Two gaps in the clock fixes

**Found by** the model tester `last`, on real processes, each in 2 runs of 2. **Both are still open, and have no test:** they were reported too late for a change to be checked.

| how it shows | cause | what to try |
|---|---|---|
| Site a is cut off, a-2 restarts, and both its clocks jump two years. It deletes its history, and status says that all is well. It passes with no restart, or if only the date jumps. 0.2.0's date jumped too, but it kept its history in one run. | With no agreed date, `cautious_date_us` goes by the last cut plus the uptime, and that jumps too. [The earlier fix](a-date-that-jumped-for-a-moment.md) covered only an agreed date. | Count only the part of a step that peers have borne out as uptime. |
| Site c is cut off. a-2 and then a-3 are suspended for 12 s, and their dates stay slow. All of site a is then 12 s behind, so an edit through a-1 loses to one from 6 s before. In 0.2.0 a-1 stays right. | [A correction](a-pause-that-was-taken-for-a-jump.md) is kept only while most clocks are silent. Three stale offsets and two slow dates already make the median. | Keep it while any site is silent, without letting servers hold each other ahead after a heal. |
