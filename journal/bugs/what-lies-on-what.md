# What lies on what

Testers found five faults with one cause: the problem list and the cut list each read how piping had been made. Overlaps were looked for only among
parts with mounts on one host, and only on level or upright pipes. A fitting came off the pipes that it was tied to, and off their neighbours.
Each fault has its own entry. This one has the rule that they share, which is `Plant::contacts`, and is set out in `docs/checks.md`.

| option | outcome |
|---|---|
| Follow ties further: fitting to fitting, and two joints away | Not tried. It cannot see a main that was drawn again under its valve, which no tie reaches |
| Take off all that a centre line passes through | Not tried. A pipe that only crosses a valve would be cut |
| Geometry first, with ties and `deck` only to settle what is left, and `#error` with a problem where neither does | Chosen |

## Wrong guesses

- Two pipes at first overlapped if one's centre line was within the other's bore. Four scripted tests and one in a browser then listed pipes of 50 mm that were 15 or 20 mm apart,
  some put there by the editor on a small tank. Both pipes show, and their lengths are right. The reach is now a quarter of the bore, and a fitting that could be in either is a problem of its own.
- A pipe that ends on the side of a flange was given the flange's length along its flow. Seed 60 of the test that pushes piping about then saw two fittings overlap that only touched.
- One mounted end decided which way a valve faced, so a valve whose main had been deleted turned to face its drain. A valve that was once put on a pipe now keeps its way.

## What a new tester found

Both scripts ran on the first version of this change, and their cases are now in `crates/piping/tests/contacts.rs`.

- `shop-crossing-pipe-is-cut-at-anothers-fitting`: a pipe that crossed a main's valve at 27 degrees, or passed over another system's pump, was cut there with no problem. Any untied pipe that ran with the flow and had
  the middle within its bore was a joint. Where the fitting has other pipes, it must now hit the middle and have no rival. The seeded test had missed this, since it has no pumps, and no slope steeper than 1 in 20.
- `shop-pipe-inside-a-pipe-or-tank-is-unlisted`: different decks hid a fold between two joined pipes, and any check on a pipe was taken to say that it is meant to be in its tank. Only one on its direction is now.
- A lead: a valve that a script had put on a shorter pipe was not listed, and the pipe left the cut list. Only the editor's check watched for that. It is now an `overlap`.

## Costs

- The whole list builds an R-tree of the piping. The editor uses the index that it has already, and reads 128 shapes at a time where it read 512.
  On 250,000 shapes, in the dev profile at a load average of 60, one run took 0.65 s for the whole list, and 1.3 ms for the median slice. A slice of 512 took 5.7 ms under a far heavier load. The code used to give 0.2 ms for one.
- On the generated ship of 250,000 shapes, all 148,973 pieces have the lengths that they had.
- Layouts gain problems. Pipes that lie above one another need a `deck`.
- `overlap` and `through` are named by their two shapes, since an attribute no longer tells them apart.
- The number of problems is among what servers compare for a release. While some still run 0.4.0, a layout for which the two programs count differently cannot be released.
