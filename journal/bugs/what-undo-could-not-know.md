# What undo could not know or say

## A colleague's undo inside a snapshot

Undo leaves a value that a colleague has typed, and not one that their undo put back. Copies told the two apart by a list of the undos that they had merged, which a snapshot lacks.

| option | why not, or why |
|---|---|
| Put the list in snapshots | Another bounded list in the state |
| Take any equal value for an undo's | It would wipe what a colleague typed |
| **Number an undo's ops from 2^23** | Chosen. Every layout stores a write's priority already. It costs an undo 5 bytes |

An undo also writes followers, for the history's sake, and nobody chose those. I tried to drop their list too, by asking whether the attribute follows now. Seed 817 then wiped a colleague's value:
it had been a source in their undo, and a later lock had made it follow. So the list stays for merged edits. For the rest, a write counts as a follower's only if older constraints compute it from later writes of the same edit.

## An attribute that was not there

No edit could take an attribute away, so undo left 0, which queries and exports showed. My first plan was a hidden text that marks it, since that changes no format. But both formats were changing anyway, so a write can now be *absent*.
It keeps its priority, and so commutes. A constraint that was defined unseen reads 0, and the attribute shows for as long as anything names it. The seeded tests found two things that I had missed:
the next write must name the absent one, or that is called lost, and a redo must bring an offset back before the constraint that reads it.

## A formula that was rejected, or lost

A set-aside edit that reads a missing attribute is handed back if the cluster has lost anything. But an attribute is missing too once the formula that gave it is rejected. An edit now says which constraint gave each unwritten attribute that it reads.
It then depends on that like any that it names, and the existing rule for lost makers decides.
