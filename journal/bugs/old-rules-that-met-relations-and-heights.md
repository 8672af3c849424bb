# Old rules that met relations, rows and heights

A walk through [relations](../../docs/relations.md) and [fabrication](../../docs/fabrication.md), from the manual alone, found every length of two skids as it had worked them out itself. What was wrong was where an older rule met a new thing.

| seen | the older rule | now |
|---|---|---|
| After a thaw, each row "has no width", and no release can be made | A size of 0 counts once it has been written, and a thaw writes what was frozen | A row is never flat. A thaw's write gives no size |
| A leg 300 mm off its pipe was not listed, so accepting the broken total released it | A broken check on two shapes speaks for their other problems | A relation does not |
| **Lock** on the last pump of a row held only its `y`, and a drag of any pump moved it | A computed position needs no lock | It is locked by a relation, `D.x = 900`, which leaves the row its other freedom. The pitch may be restated on that, so **Unlock** restates it again. Under a bound it is refused |
| A script's move of that locked pump was `applied`, and nothing moved | A write that goes through a relation takes the value that it reaches, so it never looked held | One that stops short is listed as `held`, and a move of nothing else is refused |
| A valve halfway up a riser closed both its ends | Only a pipe has a height, and the drawing has the valve over both | A riser's end must be within the fitting's length |
| Flanges against a valve, on a fall of 15°, had pieces of 1.591 mm and four more welds between | A symbol keeps its middle and its length, so neighbours part along a slope | A `joint` problem |

Closing up the flanges on such a fall would be better than a problem. It needs a rule for which of a row of fittings stays, and was not tried.

One was new code: field welds were split at spaces too, so `1 500` was a weld at 500 and one at 1, which meant the elbow's. Only `;` parts them now.

**A thaw's write replaces the one that told** whether a size was ever given. Taking it for no size hid a shape that somebody had set to 0 by 0. Skipping the write would let an earlier offline write through the freeze, and looking at the write that it replaces would depend on the order of edits. So the thaw's author, who can still see that write, marks each shape that never had a size. The mark is the removal of an attribute that nobody has, which thaws could always carry. Without it a shape is listed, so one that was thawed before level 8 is listed though it may be a point.

**A restore knew nothing of rows.** Bringing a pipe's rows back with it would recut the rest of the ship, and leaving them recuts the pipe. Only its user knows which is meant, so either is a question, worked out from the plan's result. A release of a part did not cover its rows at all, so they could not be restored from it. It does now, as its file always has.

## Wrong guesses

- Restating a relation on a seat was thought to clear a standing `order` problem. It does not, when typed or when its length is changed.
- A removal that moved shapes looked like a fault in random runs. Those that were read had bounds which left no room, and the one that stayed took hold.
