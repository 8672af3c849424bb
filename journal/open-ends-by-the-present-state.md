# Open ends, by the present state

## The problem

The list tried to tell an end that *became* open from one that *always was*. That is a fact about the past, so it was kept in writes: mounts that a deletion inferred, and hidden anchors
that a definition left. Those raced with deletions, and three known issues remained, each with a failing test: an end that slid onto a shape, an undo of **Bring it back**, and two
people who each removed one of two ties.

## The rule

An end is joined, declared open, or a problem. Nothing about the past is needed, and about 330 lines of anchors and inference went.

- *Joined* is any constraint on the end's coordinates that names a shape which it touches. The first version asked that the constraint may move the end, as the old code did. That left
  out a flange that follows the end one way. The only exception now is a rider, which is placed by both ends of the pipe: a stretch would leave it behind.
- A fitting is joined by a pipe under it, a pipe that ends on it, or a neighbour that it meets, as in flange, valve, flange. A room that it is wholly inside does not count, or a valve that is aligned to its room would hide the loss of its pipe.
- A check is no tie. A joint that was removed leaves its check behind, and the end must be listed then.
- The problem keeps its name, `loose:P.end_on`, because scripts accept problems by name. The attribute to write is a new field.

Generated ships of the usual counts had no free end or fitting. Ships with fewer constraints had hundreds (388 of 1,000 shapes with 700), so the generator declares those.

## The upgrade

| option | why not |
|---|---|
| Declare when old data is loaded | Servers stop at different states, so copies would differ |
| Carry the declarations in a ruling | Writes would reach the trailing copy, patches and the history by a second path |
| Mark old folders | A replaced disk has no mark, and a backup needs another |
| **One ordinary edit, claimed in the register** | Chosen. An import is made once in the same way |

A new cluster starts with nothing to declare and only records that. The first draft let callers in at once. A pipe drawn, or a tank deleted, in the first second would then have been declared for
its author, and `loft problems` would have shown hundreds. So a server holds callers back until the edit is in. After 10 s without the other sites, and 10 s more without an arbiter, it serves anyway, with the list
of ends fixed. What remains: a server that first starts, or starts again, after such a site has been edited and before there is an arbiter, lists the ends afresh, and may declare one that was freed meanwhile.

A tester upgraded a cluster while a laptop held the deletion of a free pipe. The laptop's user was told that they had overwritten the administrator's work, and the administrator was offered the pipe back.
So the edit carries no list of names, like those of the release that it speaks for, and is nobody's work. An end that such a laptop has joined is listed as declared and joined, which one click mends.

## No size

Listing every zero was tried on paper and dropped: scripts create boxes with no size at all, as points, and then release. Such a shape is not listed until a size is written or computed.

## Valves in line

A valve with no `facing` lay along its longer side. Writing `facing` at a resize would miss scripts and formulas, so the pose is read from the pipes. One pipe without a mount is not enough: in imported
drawings it is often a signal line to the stem. The round trip through draw.io then gained a `facing` in 2 of the seeded tests, until the export said which direction needs none.

Seating a fitting at a drop made a step of two edits, and the seeded undo test found an older fault: an attribute that only the second edit names was noted with its value from the middle of the step.

## Declaring without an arbiter

The race above came from serving before the declaration existed, and the claim was the only reason to wait for an arbiter.

| option | why not, or why |
|---|---|
| Never serve before the claim | A site that is cut off must save |
| Each server keeps the list from its own old folder | A new file, and nothing for a wiped disk or a backup |
| **Declare first, and let the edit be its own mark** | Chosen. Every newer edit then depends on a declaration, so a layout without one is wholly old |

The writer comes from the layout's digest and the time from its last edit, so nine servers make the same bytes, which count once. The claim and its take-over went. With no free end and no arbiter, the edit is empty.
On nine real servers from 0.3.0, two started alone, took a new free pipe and an emptied declaration, and restarted. Then a second site started alone, and then all. None of those ends was declared.
