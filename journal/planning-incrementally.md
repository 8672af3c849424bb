# Planning incrementally

## Problem

The plain rule sorts every wish and grants them in turn: 2.5 million wishes at full size, for each of 3,000 edits a second. The
incremental plan must equal it exactly, for edits that arrive in any order.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| Undo and redo a log around each late edit | Cost and memory grow with lateness, and a laptop can be days late. |
| Store each attribute's rank, as DeltaBlue stores walkabout strengths | Every drag step changes the rank of all 40,000 attributes, though none changes its place in the plan. |
| Plan the touched group afresh at each solve | Simple, but linear in the group for every competing drag. |
| Work ranks out on demand, and turn one path round | Chosen, with the previous option as its fallback. |

A definition's wish turned out to be local: a constraint takes its follower at the greater of its own priority and its last
input's rank. So a rigid group needs only its entry's rank and the time of its newest definition, and a drag from any end is
decided in constant time.

Turning paths is quadratic for some batches, such as moving every shape of a long non-rigid chain. Rather than find each such
case, planning has a budget of steps between solves, after which groups are only marked, and planned once in two linear passes.
The same passes handle every wish that gets weaker, so there is no separate algorithm for that.

## Cycles

Our first plan was a two-sided search for every definition, with no stored order. That is constant for a fresh follower, but a
long run of positions that each read a width from one large "same size" group makes both sides large every time, so an import is
quadratic. Groups therefore keep a topological order. The search runs only when the order is contradicted, and whichever side
ends first moves to the top or the bottom.

## Verdicts come free

A copy enforces each pending definition that fits with those before it. So the arbiter has nothing to work out: the active
ones are accepted, and the waiting ones rejected with the constraints that keep them out. We had expected to need a second
layout of accepted constraints to pipeline verdicts. It is enough to pause whenever the live layout contradicts one in flight.
