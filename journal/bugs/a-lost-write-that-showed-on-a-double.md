# A lost write that showed on a double

One simulated run in about 18,000 ended with "no inbox has" a write. Its author had moved a shape that had come back, had a provisional notice, and then deleted the shape.

The first guess was that her own deletion had closed the entry. Printing the entries that readers leave out showed otherwise. The record had the entry, open, with her deletion as the winner.
Two people had brought the shape back at once, and the double that stayed showed her very value of `y`. A value shows if the shape that stands for its line has it, so the entry was rightly left out,
and would have come back had the double moved. **Bring it back** would have written what was there.

The checker was wrong. It looked a deleted shape's line up by that shape's identity, which is the origin only for the first of a line. So it agreed with the record for a shape that had been deleted once,
and not for one that had been deleted twice. It now reads each origin from the edit that made the shape. That is stricter the other way too: it used to demand a notice here, and now forbids one.

The seed passed with that change alone. A directed test in `crates/sim/src/checks/inbox.rs` holds the trailing copy and the checker to the three endings: no successor, one with another value, and one with the same.
