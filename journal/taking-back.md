# Taking a change back, restoring shapes, and sisters

## The problem

Undo ends with its tab. In a trial, a drag of 60 pixels moved 30,570 shapes, and 1,173 deleted shapes came back only by a script. A release could be read and not returned to, and a fix
to one ship was refused by its sister as `duplicate`.

## One mechanism

All three are a `Difference`: ties and shapes to go, shapes and ties to come, and values to aim at, all by origin. Only its source differs.

The edit is put together on a clone, part by part, with real edits. The editor's undo and the inbox rehearse the whole batch again for each round, which is right for a few
parts. Here the rule is to write one missed value, solve, and look again, and that would be quadratic. On the clone a ripple takes one write, and the constraints flow as they did.
Writing every aim at once was not built: it would name, and so take over, everybody's writes in the ripple. A refused batch is split in eight until the parts at fault are alone.

A paper model aims every other value at where it is. If a colleague has tied a new shape on, the last write wins, and "yes" would move nothing. So where not all aims can be met, the
change's own win, and the preview shows what is pulled along.

## An edit had to say two more things

I expected the record to be enough. It was not.

**A nudge and a typed value were the same op.** Ola drags by 450, and Ben then nudges to 555, types 555, or nudges to 105 offline. Only the first may pass unasked.

| option | why not |
|---|---|
| ask after any later write | In a busy block every take-back asks, and people learn to say yes |
| a flag, with the edit's names for what it had seen | Names cover displaced writes, and neither keeps nor inputs upstream |
| the distance | A drag has a row for each cut, and not for each frame |
| **a checksum of the values that the author moved from** | Chosen: 4 bytes on a move. Rewinding to before the row either finds those values or does not |

A mismatch asks. One wrong outset in 65,536 passes. A shift's row lists all that its edit wrote, or a drag that turns a corner within a cut would mismatch.

**A shift is not idempotent.** A draft makes a resend safe, but a person who runs the command again would move the block twice. So the edit names its change. A flag "taken back" would be wrong
after an undo, a take-back of the take-back, or a freeze that held a part. So distances are summed over the change's family, for each attribute. An undo names nothing, and is matched to its
writer's latest change that went as far the other way. Two people at once write the same values, so the second has no distance. An unsettled one is seen in the live value. If that has been
nudged as well, as may happen in a cut, the value says nothing, and at first "yes" moved it twice. Now the history, which has each edit as soon as it is saved, is asked whether an unsettled edit
takes back a member of the family, or is an undo by one's writer. If so, values that differ from the settled ones are left out. Leaving out every such value would have let any nudge block a
take-back for the whole cut. Settling a scratch copy for each question would also list a cut's own changes, but its cost grows with the cut, and it was not built.

## Found on the way

- Rewinding left freezes in place, so any drag from before a freeze measured as nothing, in the activity too. Rows now undo freezes and thaws.
- Listing an import's shapes from the rewound layout missed one of 30,000 that had been deleted and brought back, since a narrow rewind skips such steps. They are now found by origin in the live layout.
- Half of the refusals of a large difference never reached the caller, since the server closed before the body had passed the machine's door. It now reads to the end first.
- I first asserted that no shape ever moves to anywhere but its replayed place. That is false with sums of several shapes, in the model too. Without the change, a later edit moves another term.
  Those cases do not ask, since each value keeps exactly the distance that the colleague saw it move. The test holds every case that differs from the replay to that.
- On a busy ship the editor's confirmation got through only by luck: it wanted every question and all 40,000 values as they were seconds before. It now compares the kinds of question, and only the
  values that it writes, and works the edit out again until those stand still.
- Taking back the paste of a block that had since been frozen spared its shapes and removed all their constraints.

## Sisters

The caller carries the difference from one layout to the other. So each layout checks its own role, and no server needs to act for a user. Values are compared and set, and not shifted: a
sister has no record to stop a second application, and a pipe that it has routed otherwise should be looked at.

## Numbers

| seeded test | result |
|---|---|
| the last of any random gestures, and then that take-back | 5,703 exact and unasked; 15 asked |
| a drag or `set` among eight edits, against replaying without it | 191 asked. Of 409 unasked, 396 as replayed: all with rigid ties, and all but 13 with sums. The old value would be wrong in 133 of those |
| any state to any other, by restoring or applying | 800 of 800 exact |

On the full ship, with 250,000 shapes and 700,000 constraints, on one server. Each is one run of the whole command, to its verdicts, on 32 cores at a load average near 100.

| | seconds |
|---|---|
| each of four drags of 30,570 shapes or more, with 200 later nudges kept | 1.0 to 1.8 |
| a deletion of 1,173 shapes and 9,069 constraints | 1.4 |
| one of 39,419 and 109,069, after which the ship compared equal to its release | 9.7 |
| the import | 23 |
| restoring the ballast system, with 1,173 shapes deleted and 30,570 moved | 5.1 |
| applying the same changes to a sister | 33 |

The last loads and compares two whole releases at low priority. Equal shapes have since been passed over sooner, which was not timed. Nor was a change with hours of edits after it, or the
checksum's cost to a move, which is one read and two products for each write.
