# Hung and slow disks that stopped settlement

**Found by** the model testers `disks`, `record` and `operator`.

**How it showed.** An arbiter whose disk hung while it wrote a volume stayed in office, and nothing was settled. Two slow disks at one site stopped cuts everywhere. Status called all of it well.

**Cause.** The only watch on a disk was on consensus records, and that arbiter wrote none. A mark was dropped if its edits took over 1 s to save, and a newer one tried, for ever.

**Fix.** Every call to the disk is timed. After 10 s in one, a server says so, sends its copies away, does not lead, and is not counted on by its neighbours. Timing whole jobs would have mistaken a long replay for a hang.
An arbiter also makes way if its trailing copy stands still for 5 s while a peer's is ahead, whatever the cause. Up to 32 marks wait at once.

**Tests.** `lasting.rs` in the server's scenarios, and the simulator's hung disks. **Cost:** after a long cut, an arbiter that is 5 s slower than a peer is replaced, which pauses verdicts for about a second.
