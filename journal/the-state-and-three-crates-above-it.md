# The state, and three crates above it

## The problem

`Layout` had `impl` blocks in 50 files. Any of them could touch any field, so nothing but reading them all said which code could
make two copies differ. The same crate knew what a flange is, how to word a refusal, and how to replay a week of edits.

## What was done

`loft-layout` is now the convergent state and its views. `loft-authoring`, `loft-settlement` and `loft-piping` lie above it, and
none of them uses another.

| | 0.3.0 | just before | after |
|---|---|---|---|
| lines in `layout/src` | 16,036 | 15,466 | 10,046 |
| files there | 103 | 107 | 75 |
| files with `impl Layout` | 50 | 46 | 37 |
| public methods of `Layout` | 86 | 95 | 83 |
| crate-wide methods | 131 | 111 | 85 |

Settlement has 3,261 lines, authoring 1,664 and piping 1,039. So the split **adds** about 550 lines to these sources. Of those, 348
are the interface, `loft_layout::raw`, and the rest are mostly imports and documentation of what is now public.

## The interface

Three ways were considered, and only the last was built.

1. **Public fields.** It is the least work, and keeps the fault: anybody could write to the solver or the table of writers.
2. **Make each method public where it stands.** `Layout` would have about 170, and a script's author would find `set_slot` beside `get`.
3. **Two handles, `raw()` and `raw_mut()`.** One module lists all that may be done, a line for each, and is inlined away.
   The solver is lent only for reading.

It came to about 60 readers, 30 writers, and some 40 records, constants and helpers. That is more than I had hoped. The cause is that
both authoring and settlement apply an edit op by op and take ops back, each in its own way. One shared way to take back would
remove perhaps ten of the writers, but that changes behaviour, which this step was not to do.

## Where the borders fell

- **Lost work is in `settlement`.** The trailing copy holds the recorder in its checkpoint and calls it before each op. As a crate of its own,
  the rule would have had to make the recorder public, for one caller.
- **`Key` and `Closing` stayed below,** because an op carries them. So did **`Piece`**, which settlement makes and authoring reads.
- **The plain model stayed below.** It uses the equation compiler, and it is better that it cannot see the trailing copy that it checks.
- **`obstacles` went up.** It looked like a view, but it authors the definition among blank shapes.
- **The heal tests stayed below,** since they count work in private functions. A unit test cannot use a crate that depends on its own, so
  they now make their edits by hand. All 28 of their measurements are the same as before, to the unit.

## That nothing changed

One program was built against the tree before and after. It ran 200 seeds of 160 random requests on two copies and a trailing copy, and hashed every
edit, refusal, correction, snapshot and problem list. The hashes were equal.

Times could not be compared: on a busy machine, five runs of one build differed by up to 70%. So these are instructions under callgrind, in
millions, for a release build with 10,000 pipes and 90,000 edits.

| | before | first try | after |
|---|---|---|---|
| authoring | 1,533 | 1,525 | 1,525 |
| settling | 1,374 | 1,374 | 1,374 |
| five problem lists | 1,754 | 1,855 | 1,771 |

I took the first try's 6% for a missing `#[inline]`. It was piping's own reader, which held three pointers (to the layout, its raw side and its
solver), and was copied into each closure of some deeply nested iterators. With one pointer, 1% is left.
