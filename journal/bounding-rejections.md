# Bounding rejections

## The problem

A laptop came back with 1,000 definitions that each closed a loop of 20,000 links. Every rejection named all 20,000, so one
ruling held 20 million names, went through the consensus log to every server and copy, and stayed in snapshots until the
author edited again. An author who never did left it there for good. Separately, `A.x := B.right + 1` against `B.w := A.x / 3`
blamed a third constraint that only touched `B`.

## Blame

The solver attached a constraint term by term, and blamed the path that closed at the first term to fail. That path is the
shortest for that term, but a later term may close a loop with a part of it. The options were:

| option | outcome |
|---|---|
| Drop each named constraint in turn, and see whether the cycle stays | Quadratic in the loop's length. Kept as the test's oracle. |
| Search again among the named constraints only | Minimal, but two searches, and not the shortest loop there is. |
| One breadth-first search from each adjustable term to any other term | Chosen. A subset of a shortest loop could only be a shorter loop, so it is minimal. |

The chosen search changes nothing in the solver, so the editor can call it on a layout that it may only read. That is how it
traces a loop of which it was told 64 names.

## Size

A rejection names the newest 64, because the colleague's concurrent definition is the one that its author has not seen. The count
is a new variant of the stored reason, so stored rulings and snapshots read as they are, and are cut down on the way in.

Bounding the verdict alone would have left 80 MB on every copy (1,000 × 20,000 × 4 bytes), since each waiting definition listed
its obstacles in order to be tried again when one went. Long lists now share one bit set. A removal in it retries them all.

## Time

With only that, servers no longer grew, but a colleague's copy still traced the loop 1,000 times, and its own `saved` waited
behind that. The figures are single runs of the development build, on nine servers and three `loft client`s on one 32-core
machine. The definitions were `S{i}.w := S{20000 - i}.x` over a chain `S{i}.x = S{i-1}.right + 1`.

| | the longest save at a third site | the largest server's peak memory | load average |
|---|---|---|---|
| bounded names, shared obstacles | 1.5 s | 81 MB before and after | 27 |
| and no trace when two terms are in one group | 5.0 s | 85 MB before and after | 96 |
| remembered routes instead | 0.067 s | 88 MB before and after | 125 |

The second row was a wrong guess: I took these loops to be within one group, where the cycle shows in constant time. They are
not, since `w` is a group of its own that the chain reads, so the shortcut never applied and the difference is the machine's load.
Loops through one-way formulas would have missed it too. It was removed.

A layout of 700,000 constraints has room for only 35 separate loops of that length, so a thousand such definitions must share
most of their way. A traced loop is therefore kept as a route, and a definition is known to wait if a search of 128 steps leads
onto it, and another back from further on. Only the arbiter still traces each, to name it, and nobody's saving waits for that.

## Authors who have gone

Forgetting a rejection when its writer is retired, after an hour, would have been simplest. But a laptop that is closed overnight
would then lose the reason, which it gets today. So the arbiter has copies forget rejections after 30 days by the date.

My first version told "forgotten" from "accepted and removed" by the definition's age against the newest edit. A clock that jumps
two years would then have made every removed definition look forgotten. The layout now keeps one mark, at the newest definition
that was really forgotten, and only a definition that is no newer and is gone gets the reason `unknown`.
