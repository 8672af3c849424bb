# A slope that changed its length

With `P.y2 = P.y1 + (P.x2 - P.x1) / 1000` and `x2 = 12345.44`, a move straight down wrote both heights. The constraint then computed `x1` from the rounded `y2`, and the pipe and its pump went 0.44 mm
sideways for good. A lock did the same. Worse, and by the same cause, moving a tank at the lower end by 10 mm made the pipe 10 m longer.

| option | why not |
|---|---|
| By default adjust only the follower's axis | The smallest change, but the public rule says the follower's class, and stored constraints would keep the fault |
| The solver keeps an outranked write that still fits | Changes solved values, and so the digests of releases |
| Always write the `x`s too | A move down would replace a colleague's move across |
| **The author tries the edit, and steadies it** | Chosen |

A constraint with an adjustable term of under half its follower's weight is a *gear*. Midpoints are exactly a half, and stay as they were. After a write or a definition in a gear's group, if the gear has moved a fine
term, the author writes those terms back. It keeps that only if all that the request meant still shows. It then tries without those writes and without its own that follow, which is enough for every move.
Copies apply ordinary writes, so no format and no stored meaning changes. A layout with no gear pays one test of an empty map.

The first idea was to look only at gears that *turn*. That misses one which is turned already, as stored ones may be, so the test is whether a fine term has moved.

Steadying every such ratio failed the seeded undo test on `F.right = E.cx / 3`: an undo could not return to a state that had the fine term computed, when that differed only by a rounding.
Outside slopes it now starts at a ratio of ten, below which the error is under 0.005 mm. Above it, an undo can still miss by that rounding.

What remains: with both heights set or locked, the length must be computed from them, by the definition of when a constraint holds. Two people's concurrent edits can bring that about too.

## Two people, one at each end

That last case turned out to be ordinary. In a browser, one person lowered the tank by 10 mm while another, apart, lowered the pump by 30. The two heights were then the newest wishes, and the tank went 20 m sideways.
With the pump locked, a drag of the tank 10 mm down made the pipe 10 m longer. No author can steady an edit against one that it has not seen, short of always writing the `x`s.

So the editor now defines a slope with an `adjust` list of its heights. The public default is unchanged, and the `x`s are only read: the later height wins, the other person is told, and a lock at one end holds the other.
A pipe of a fixed length can now have a slope too, which was a cycle. A slope that a script or a file defines without the list still changes its length.

## Why no rule removes that

Take `P.y2 = P.y1 + (P.x2 - P.x1) / 1000` with no `adjust`, and two people apart, who set `y1` to *a* and `y2` to *b*. Four public rules decide the result.

1. The default adjustable attributes are those of the follower's class. All four are positions.
2. A `set` writes what it names, so these two writes are the newest wishes.
3. Wishes are granted from the newest down while their attribute is free, and a constraint takes an attribute only when one is left. After the first height three are free, so the second is granted too.
4. The constraint holds. So `x2 - x1` is 1000 (*b* - *a*), whatever it was.

With one end locked, the lock takes the place of one write, and the rest is the same. Each way out breaks one of the four:

| way out | breaks |
|---|---|
| Adjust only the heights by default, or have a copy or an import add the list | 1. A script that sets both heights to get a length would fail, and so would one that relies on a `cycle` |
| Rank fine terms above others in the solver | 3, and with a lock the newest write would not show. Stored layouts and releases would change their values |
| Have each write of a height write both `x`s too | 2, and it would replace a colleague's move across. It does nothing for the lock, where no result has the old length |
| Refuse the write beside a lock | Only an attribute that is locked or computed one-way may be refused |

So this is what the definition asks for. The test now demands that very length, and the manual says to give a slope its list.
