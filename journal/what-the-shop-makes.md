# What the shop makes

## The problem

0.5.0 was not fit for fabrication. Ten corners billed no elbow, each cut ran to the corner (76 mm too long at DN50), a 3 m riser was not in the cut list, and the full ship had 901 pieces over 6 m and no problem.

## One local function

Elbows, tees, reducers and welds are derived by `Plant::cut`, from one pipe and what touches it.

| option | |
|---|---|
| A graph of the whole layout, built once for each paper | The natural way to count each joint once. But the editor finds problems 128 slots at a time, between frames, so it would have needed a second derivation, and the two could disagree: a length of `#error` with no problem, or the reverse |
| **From each pipe, with an owner for what is shared** | Each joint is worked out once for each of its legs. The oldest of the largest pipes counts it, so two blocks' bills add up with no further rule |

The old cut list found the contacts of every fitting of the layout before it cut one pipe. It now asks from the pipe, so a block costs its own pipes and the spatial index.

Angles have no floats. A direction is scaled to 2^60. For two legs `a` and `b`, tan(θ/2) is |a + b| / |a − b|, which gives a bend's take-out with one division. The angle itself, for the arc and the bill, halves four times and sums eight terms. The plain cross product was the first idea: its square reaches 10^50 at the largest coordinates.

## Rules that had a choice

| question | chosen | instead of |
|---|---|---|
| A branch of a smaller bore | An equal tee and a reducer | A reducing tee. Its branch is shorter than the `tee` column says (89 against 105 at DN100 by DN50), so that would be a guess |
| A flange that is drawn 50 long and is 63.5 | Its middle stays, unless a face is against something | Always the middle: every flange that is drawn against its valve would overlap it by 6.75 mm, and be a problem |
| When a corner is an elbow | Within 0.05° | Exactly. Two legs that each fall by 1 in 100 are 0.006° off square, and would have been a bend |
| A specified pipe that meets one with none | A problem | Taking the one specification for both |
| The rest of a long pipe | Whole lengths, and no stub | Equal parts, which waste stock and have fractions |

## Rows as shapes

A row is a shape with the id `spec/NAME/BORE`. One shape for each specification would have passed the limit of 255 attributes at 15 bores, and a freeze would have held every bore. A post was no option, since releases are stored without posts. The id makes the look-up constant, and two imports at once show as two shapes that were given one id.

## Freezes

A frozen pipe's cut depends on its row, but also on the angle and bore of its neighbour. Three rules were weighed.

| rule | fails |
|---|---|
| A problem while a neighbour is not frozen | At every block's edge, at once |
| Freeze the neighbours too | They have neighbours. A problem only for those made after the freeze misses a ripple, which writes nothing |
| **Freeze on through shared fittings, as far as a flange, a valve or a straight joint** | It can take in more than was asked. But a straight joint that later bends becomes a shared fitting with a pipe that is not frozen, which is a problem, so no case is silent |

## Turning heights on

A stored layout may have `z1` or `spec` with another meaning, and a new one must need no switch. The state had nothing that tells them apart.

| option | why not |
|---|---|
| Count an attribute that was written at level 8 | An old script that goes on writing its `z` would turn it into a height, shape by shape |
| The upgrade adds a shape that says "off" | It changes the digest of what was stored, and old releases have no such shape |
| The first such edit adds a post | Tried on paper first. Releases are stored without posts |
| They count once the layout has a specification | A riser with no specification would have no length |
| **The first such edit has `Op::TurnOn`, if the layout has no attribute of that name** | Two times in the state, stored as `OneValue` is. A 0.5.0 client never says it, which is right |

An edit that brings a deleted shape back does not turn them on, or an Undo would change what an attribute means.

**Files** have no such state. A release's file and all that 0.5.0 wrote cannot change, so at first they counted wherever they were imported.

| option | why not |
|---|---|
| They count only if a line says so | Every file that somebody writes for a new layout needs a switch, and is cut flat without it |
| Refuse a file that does not say | The same, and scripts from 0.5.0 stop |
| An export ends with a line that says they count, and an export without it is old | `grep` or `head` of a new export drops the line, and the risers with it. Scripts meet a new kind of line |
| **Loft writes them before `label` where they count** | Chosen. Every earlier release wrote all standard attributes first, even empty ones, and with no spaces. So each old line already says "off", with the bytes that it has, and a new release's digest covers what counts. A drawing's data does the same round `kind` |

A line of somebody's own can have that form by chance, and an export can have a line added, so the majority of lines decides whose file it is. A script that rewrote an old file's lines at first made it its own, on the guess that nothing could tell that from a new file. `jq -S`, `jq 'del(.part)'` and Python's `json.dumps` each did so, and a pipe of 3,000 with an old `z2` of 4,000 would be cut at 5,000, with no word in a layout where heights count already. But an export's constraints say what they compute, and all three leave that. Such a file is now read by its places too, and a place that is not clearly early means off: papers say so, and a layout that counts them refuses the file. A sorted new export pays for that with a line. With no `computes` left, it is still its author's own.

The clipboard had been forgotten, and turned heights on in a fresh layout. It now starts with `leave_off` where that applies.

## Heights are not tied

The editor could have defined `Q.z1 = P.z2` at each joint. A ring of pipes would then close a loop on a third axis, and every stored run would need new constraints before it could be lifted. A gesture writes all the heights that must follow, in one edit. The price is that a colleague's new run can be left behind, which is a `height` problem that **Add a riser** or a second **Height** mends.

## Spools

Pieces are cut first, from each pipe alone, and spools only group them. So no cut depends on a distant change. The grouping takes the welds in an order of need, and joins two sets while they fit.

| order | |
|---|---|
| Walk each run from one end, and stop at the limit | One longer piece at the start shifts every later spool, and a tree has no one end |
| **By each weld's own neighbours: flanges, fittings that touch, short pieces** | A change moves only the welds that compete with it. It leaves more spools than the best packing would |

A name is the oldest pipe and the drawn fitting before its piece. Plain numbers along the pipe were the first idea: a valve put in near its start would have renamed all that follow. A hash has no internal id in it, but nobody could find it on the drawing. So a spool with no line was first called `P1/F3`, which for drawn piping is `P3_kqzt/F1_gxbl`. It now has twelve characters of the hash, and the cut list leads from those to the pipe. Six would give some 75 clashes among 400,000 spools. Its system or bore in front would have renamed it when those change.

Whether an old spool can serve is asked of its points: their distances from four that are well spread, and the side of the plane that the fourth is on. Distances alone pass a mirror image, which is another spool.

## The generated ship

Risers that counted towards `--shapes` would have thinned other shapes out, and changed every script, so that none could be played to two versions. They are further lines instead, tied one way to the rigid last pipe of each header. The decks lie side by side in the plan, so no riser can join two.

## PCF

A weld usually has two points that coincide, which leaves the gap in the pipe's length. Here it spans its gap. `ProcessQualitySolutions/pcf2iso` read the skid's file: no error or warning, one connected model with three open ends, 15 welds, and eight cuts that agree with ours to its 1/16 inch.

## The seeded test

`making.rs` draws, lifts, drags, turns and pastes, and then adds up the centre line in floats from places alone. Its first failure, at seed 65, was its own: on a pipe at 55°, a valve's symbol reaches a corner that the valve is 100 mm clear of. Such states, and fittings that are drawn against each other, are left to the tests with fixed cases, and the test fails if they are more than a tenth.

Extended to spools, it found a fault at seed 32: the two ends of a bend of 0.6° are 1 mm apart, and were taken for one port, so a weld's gap was 1 mm out on the sheet and in the PCF. Such a bend, where a level pipe starts to fall, is right by the rule and odd in a shop, which would mitre one weld. A specification has no column that could allow that yet.

## Time

On a generated ship of a million shapes with a specification, in a test build on a machine at a load of 170, one block's cut list (1,056 rows) took 1.6 s of the server's processor time with `--no-sync`. With the default sync it took 7.1 to 7.5 s, and a bill of no shapes took as long: that is the server's check of the whole layout before any paper, and not the derivation. [A part's paper no longer needs that check](what-a-part-costs.md).

## A slight turn

That bend of 0.6° was under 1 mm long, with two welds. Three rules were weighed.

| rule | |
|---|---|
| A column in the specification | Every list that exists lacks it, so the default would still be needed |
| No bend whose arc is shorter than some length | The angle would depend on the radius: 10 mm is 7.5° at bore 50, and 1.3° at bore 300 |
| **Up to 3° is one weld** | As we remember the process piping codes, they do not count an offset of 3° or less as a mitre. We had no copy to check. It covers falls up to 1:20 |

A bend of 3.4° is still only 4.6 mm long at bore 50. A shop would pull it in the pipe, which no row can ask for yet.

## The edge of a freeze

"No case is silent" above was wrong. A pipe that is welded straight to a frozen one takes half a gap from it, and a tank does not, so swapping one for the other changed a frozen cut by 1 mm with no problem. Freezing through straight joints would leave a block no place to end, and giving the whole gap to the newer pipe mends only one direction. An end whose ties are all newer than the freeze is now a `recut`. That also lists a pipe swapped for a pipe, which cuts the same. A swap that was made offline before the freeze, and arrives after it, has older ties and was not seen.

Times were the wrong question. A freeze already carries the ties that its author saw, so that it can be mended. An end that is joined to a line which none of those names is now the `recut`, with nothing new in edits or files, and a neighbour that is deleted and comes back is no longer listed. Those ties are compressed, so the pairs across the edge are read once for each freeze, and kept.

## Files that say what is off

| option | |
|---|---|
| A line that says "on", and off without it | It would be right for 0.5.0's files and old releases too. But a file written by hand or by a script would need a switch |
| A line that says "off", under the digest | Old releases must keep their bytes, and servers of 0.5.0 must come to the same digest for a new one |
| **That line, outside the digest** | A release's own file lacks it, so that `b3sum` still gives its digest. Its export prints the line |

## Names in tags

A name must be unique, last, and need no state, so it has to carry the pipe's id in some form. A tag alone fails, since the pipes of a line share theirs, and numbers along a line shift. The line with 30 bits of a hash can be found on the drawing, and two of a line's hundred spools share a name once in 200,000 lines. With the system in place of a line there would be tens of thousands to a prefix, so a pipe with no line keeps its id.
