# A valve in the pipe above

A valve in a ballast pipe was repeated along it. A fuel pipe ran above that, on the next deck, and every copy was seated in the fuel pipe. Both were cut wrongly, and no problem was listed. A paste, a click from the palette, and a drag of a valve that a script had tied did the same.

**The cause.** The nearest pipe in the drawing took a fitting, and of equals the oldest. Only a deck could forbid that, and a copy has none: a fitting is at the height and on the deck of its pipes, which the clip leaves behind.

**The rule** is in `editor/src/gesture/stack.rs`, for every gesture. Of the nearest pipe and those that overlap it there, the one that the fitting or its original is in comes first, then one at its height and deck, and then one that runs its way. If the best are at different heights or on different decks, none takes it. The editor says so, and the fitting is listed, since it is joined to nothing.

| option | |
|---|---|
| Write the pipe's `z` and `deck` on the copy | Not built. They would stay when the pipe is lifted, and a valve could not be pasted to another deck |
| Go by `system` | Not built. A system has pipes on many decks, and a valve is often copied from one system to another |
| Always keep a copy at its original's height | Only for Repeat and duplicate, where nobody points at the place. A paste on a lone pipe means that pipe |

A repeat along a run that falls, past the end of its first pipe, is thus left out of the next pipe, and listed. A clip from another tab has no original, since its ids may be another layout's.
