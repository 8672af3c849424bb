# Who moved it: activity by going back

## The problem

A drag of 60 pixels moved 30,570 shapes and looked like a pan. After a colleague's nudge, "Why?" named only the nudge, and the shape's history neither, since it lists only edits that name the shape.
A changed width upstream had no author at all. No other program could learn what had changed.

## Where the answer is worked out

| option | why not, or why |
|---|---|
| The author's edit says how many it moved | That is what one copy saw, costs every frame, and does not say which shapes |
| The trailing copy counts | It solves once for each cut. It would have to solve for each gesture, and list up to 40,000 attributes |
| A third layout that follows forwards and keeps an index | A layout more on every server, and the same listing, whether or not anybody asks |
| **A clone of the settled layout goes back through the record** | Costs nothing until asked. Chosen |

## What the record lacked

- **A drag's later frames gave no row.** A follower who read its one row in the middle of the drag would never hear of the rest. Now a drag gives a row in each cut. So the rows after any cut lead back to
  exactly that cut, a step's effect never changes, and a cursor is just a step's number.
  A minute at 3,000 edits a second gives 50,700 rows, and gave 38,200. Settling it took 3.5 to 4.3 s, against 4.0 to 4.7 without them, in three runs side by side: no cost that shows above the noise.
- **A replay for an overdue edit changed keeps with no row,** so a shape could move and no step say so. Those keeps now get a row, put down to the overdue edit that they rank at. Failing that it is the last overdue edit before
  the removal, which among several laptops in one cut may be the wrong one.
- **The removal of a constraint that had gone already** still set its carried keep, with no row. Seed 6 of the follower's test found that.
- A rebase left rows that no longer led anywhere. It now drops them and passes over a number, so that even a follower who had them all is told of the gap.

A cursor also has its cut's bound, since a cluster that is restored from an older backup gives the same numbers again. An import is one change: the edit that raises its curtain, whose row has the counts.

Within a cut, a drag's frames stand where its first does. So a constraint that is removed between two of them is named for a part of the move. A row after every structural edit would be exact, but at the peak nearly every frame would give one.
[Both kinds of wrong blame](bugs/a-removal-blamed-for-a-drag.md) were taken up later.

## Making one shape's list quick

Processor time on the full ship after three hours at 300 edits a second (600,000 steps), at a load of 60 to 110. T1 is the handle of a block of 40,000 attributes, which is dragged every few seconds.

| | T1 | the newest 50 |
|---|--:|--:|
| Measure every step that touches the shape's cone | over 90 s | 0.5 s |
| First take such a step back, and look only at the shape. Redo and measure it if that changed | 17 s | |
| Keep a drag's reach, mend it as constraints come back, and stop reading what a colleague has interrupted | 4 s | 0.15 s |
| Read it by the solver's movers | 2 s | |
| Want a returned shape's steps from the start, which saves the second attempt | 0.7 s | |

We first guessed that drags were the cost. It was the thousands of constraints that are removed and defined again inside the block, move nothing, and each reach all of it.

Going back through all 600,000 steps takes 2.5 to 3.5 s. So a question leaves out the steps, and by a catalogue the volumes, that share no subject with what it needs. It learns what it needs only on the way, since a constraint that comes back
widens that. Bringing one shape up to date later would need the shapes of the constraints that each step made, which rows lack. So the question checks at its end that it left out nothing which it came to need, and otherwise tries again.

| tried | came to |
|---|---|
| Widening by whole shapes | A gauge that came back drew in a block's other axis. Four of 40 random shapes took about 4 s. By attributes, one takes 3 |
| Widening through every tie near the cone | Spread through the frames: 12 s and seven attempts for a tank that had taken 1 |
| Blaming hash collisions, and then stale waiting constraints, for second attempts | Both were possible, and are gone. Neither was the cause |

**Still over a second:** a quiet shape that was once tied to a busier unit, which takes two or three attempts. A place leaves nothing out, since whether a deleted shape matched takes all that was upstream of it; the graves could tell that instead.
A follower far behind pays the whole way back for each page, so it should ask for large ones.

Seed 352 found that the kept reach counted a length which only a colleague had moved between two frames.

## While a site is cut off

Nothing is settled, so nothing new can be listed. Listing from the history would have needed a second logic with no ripples. The answer compares the live layout with the settled one instead, and names
who has edited since, or for a shape whose unsettled writes it now follows.

## Freezes

A freeze from a cut-off site puts back whatever was moved meanwhile. Its row listed no attribute, so it measured as nothing, and a follower that had read the moved shapes never read them again.
Measuring every pin would cost each question a million values. Settlement now compares the pins once, and the row lists only those that differed.

A thaw writes every pinned value. After three freezes and thaws of 53,000 shapes, one shape's list took about 8 s of processor time. A thaw that is settled in its turn moves nothing, so
it is now passed and not measured. Its row must still be read and taken back, and a list past three of them still takes seconds.

A later edit of the thaw's gesture, in the same cut, has no row of its own, so passing the thaw hid its write from the list and from followers. Seed 563 of the follower's test found that. A thaw is now passed only if all that it wrote is still its own.
Seed 730 found that a freeze's row lacks an empty attribute which had been taken away, since the two compare as equal. Those are now looked for among its shapes.
