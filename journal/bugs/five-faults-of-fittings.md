# Five faults of fittings

**Found by** a tester in Chromium. All are open, and 0.4.0 has all but the last. A fix was begun, and was not tested in time.

| how it shows | cause |
|---|---|
| A copy of a valve that is 60 long and 180 high, pasted onto a pipe, is 180 long. The pipe is cut 120 mm short, and no problem is listed | Seating takes a valve's longer side for its length, and a flange's shorter |
| Turning a seated flange leaves it in line, 180 long for 50, with no problem | The turn swaps its sizes, and its pipe still decides its flow |
| A fitting that is dragged offline, while a colleague turns its run, stays where it was. Its author reads "yours stands" | The turn moves the offset from `dx` to `dy`. The later `dx` wins, and nothing reads it |
| A slope that is typed with `:=`, or as a fixed fall, leaves its fittings behind, and a check that blocks releases | By reading, `rise_of` knows only the form with `=` |
| Undo brings a fitting back 16 mm off a pipe that has been sloped since | Its old tie returns, and any offset within the bore is accepted |

The same tester held 164 cut lists from random gestures in two tabs against a calculation of its own, and all agreed.

The attempt's own tests showed two more, which are open too. A 60 mm valve that is dragged onto a redrawn pipe is cut for as 180 mm. Undoing a valve's deletion after a colleague's mirror changes the cut list.
