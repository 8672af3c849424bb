# Five faults of fittings, and three more

**Found by** testers in Chromium, each under "No problems". A first fix of single cases failed its own tests with two more.

| how it showed | cause |
|---|---|
| A copy of a valve that is 60 long and 180 high was 180 long on its new pipe. So was the valve itself, on a redrawn pipe | Seating took a valve's longer side for its length |
| A seated flange that was turned alone stayed in line, 180 long for 50 | The turn swapped its sizes, and its pipe still decided its flow |
| A fitting that was dragged during a colleague's turn stayed where it was, and its author read "yours stands" | The turn moved the offset from `dx` to `dy`. The later `dx` won, and nothing read it |
| A slope that was typed with `:=`, or as a fixed fall, left its fittings behind | Only a linear slope was recognised, and only then were ties rewritten |
| Undo brought a fitting back off a pipe that had been sloped, or on the wrong side of one that had been mirrored | Its old tie and offset named the world's axes |
| A drag of a tank slid a valve through a tee | Fittings rode on the pipe's middle, and nothing knew their order |
| A tee and its branch were not listed once their main was deleted | Each counted as joined to the other |
| Aligning a bulkhead with a riding flange moved the bulkhead, which the inspector had said would stay | A follower that is locked cannot give way, so the other side did |

The first six are one kind: something about a fitting was guessed, or stated in the world's axes, so each other feature had to keep it right. [A seat is one distance](../a-seat-is-one-distance.md) removes that.
A tee, or a fitting that was put on a pipe, is now joined only if its joints reach something else. A button's ties are tried first, and refused if the shape that is to stay would move.

The random test of cut lists had passed all along. Its ruler asked the product which way a fitting lay, so it agreed with every wrong guess. The new one knows each fitting's length from how it was made.
