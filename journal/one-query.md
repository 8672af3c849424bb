# One query for every interface

## The problem

A trial on the full ship found no way to work on one system. "ballast" found 52 of its 39,419 shapes, since the search
read only ids, labels and parts. Results stopped at 30, and a selection at 20,000. A release was the whole ship, and beside
the generated load about one in three was refused for problems that came and went as people dragged.

The aim was one language for all of that, answering in 100 ms on a million shapes with 15 further attributes each.

## What a query means

| question | options | chosen |
|---|---|---|
| a missing attribute | 0, as a standard one that is left out; unknown, with three truth values; the empty text | The empty text. With 0, `bore < 100` finds every box. With three values, `system != "ballast"` and `system = "ballast"` together miss shapes, and a block that is released in two halves loses parts |
| `deck = 3` against the text `3` | no match; a match | A match. One attribute comes as a number from one file and as a text from another. Quotes ask for the letters, so `part = "7"` is not `007` |
| case in `=` | ignored; exact | Exact, since ids and systems that differ in case are different things everywhere else. `like` and `contains` ignore it |
| `bore > 1OO` | a text, which no number is above; an error | An error. An empty answer looks like a true one |
| a misspelt name | an error; nothing | A note beside the answer. An error would make a saved query fail when the last shape with that attribute goes |
| a word alone | words to search for; an error | An error, but for the search box. That leaves words such as `frozen` free to become conditions |

The search box first took all that parsed as a query. The label "valve in tank" parses. So a text is a query there only if
the layout has the names in it, or if as words it finds nothing.

## Speed

An index would have to follow every ripple, on the path of an edit, in every copy. A scan costs edits nothing, so the
question was whether a scan is enough. Those shapes take 372 MB, which one core reads in 13 to 19 ms.

Figures are milliseconds, the least of five or nine runs, on a layout built up by edits. The load average was 70 to 600
on 32 cores, and one program gave figures twice apart in two runs. The first two columns are wall time, and the rest processor time.
So only differences of about two times mean anything.

| | by name, through `ShapeView` | 1. a cursor, shape by shape | 2. blocks of 64, lists walked side by side | 3. blocks, one list at a time | 4. guess the place | 5. guess for two attributes, else one whole walk |
|---|---|---|---|---|---|---|
| `system = "ballast" and bore >= 100` | 169 | 30 | 106 | 55 | 60 | 58 |
| `bore >= 100` | | 65 | 41 | 30 | 33 | 32 |
| the last attribute in the list | | 73 | 93 | 79 | 52 | 52 |
| six further attributes | | 82 | 179 | 156 | 183 | 123 |
| `label contains` | | 176 | 208 | 156 | 136 | 200 |
| `mentions` | | 248 | 349 | 345 | 209 | 308 |

1. Names are resolved once, and each condition remembers its answer for a text's key. That was most of the gain. `bore`
   was slow because every valve's list was walked for a field that no list has.
2. **A wrong guess.** A list is a chain of dependent loads, so I walked the 64 lists of a block in step. It was up to three times
   slower. My reading is that the lists lie one after another in memory, so that walking them in turn is a stream which the processor
   fetches ahead, and walking them in step is not. The machine has no hardware counters to confirm that.
3. Blocks stayed, since the editor's scene has the same chunks of 64, and a filter is then one word for each.
4. Shapes that were made alike have an attribute equally far into their lists, so the scan tries the last place first, and checks the
   owner. That helps one attribute, and hurts many.
5. Hence the split. Text searches were not changed between 4 and 5, so their rows show the noise. From 4 on they skip a text that lacks the first two letters.

The cursor of 1 may well be the best for several conditions: the noise was too great to tell. On a layout loaded from a
snapshot, whose lists lie in a row, 5 takes 95 ms for the six attributes, 120 for `contains` and 205 for `mentions`.
**So comparisons meet the aim, six of them barely, and searching a million different texts does not.** Each condition
costs about one cache miss a shape. Going further takes attributes stored by column.

## The editor

The filter is one bit a shape. The layout's log of changes does not list what a track has moved, so the bits cannot follow it.
They are renewed in slices beside the problem list, and drawing, clicking and the marquee all go by the same bits.

The panel keeps no state but the query's text. A tick rewrites one of the conditions that `and` joins, so ticks, typing, links and
saved views cannot disagree.

Seen on the full ship, in Chromium on a debug server, with 1,500 edits a second flowing:

| | |
|---|---|
| search for "ballast"; for a query; select 39,419; set an attribute of those; undo that | 0.42; 0.20; 0.22; 1.0; 0.93 s, from key to page, one run |
| A selection marked only its first 1,000 shapes, which looked as if only those were selected | it now marks 1,000 from all over |
| With all 250,000 selected a frame took 53 to 89 ms, mostly for their bounds | from the scene's cells, 9 to 31 ms, and 50 to 76 when the panel is renewed |
| Undoing `deck = 3` left a deck 0 | a new `deck` is a text |

The limit of 20,000 had also been what kept Ctrl+A and a drag from sending the whole ship to every copy at each frame. It stays for
drags and the clipboard, and a larger deletion asks first.

## A release of a part

| option | |
|---|---|
| store a layout of only the part, by importing its export | Every reader would work unchanged. But shapes get new identities, so a comparison calls them all remade, and every cut pipe is a loose end |
| the same by deleting the rest | It keeps identities, but the digest would depend on how deletions choose what constraints compute |
| **store the whole state, and the query** | Servers agree on the state as before. The digest, counts, exports, problems and comparisons go through the query |

The price is a whole snapshot for each part, and that a fitting may be turned by a pipe which the part's own file lacks.
On the full ship, with a problem elsewhere, four releases of a part of 73 shapes were each made at the first try. The load above ran
beside three, and ended about when the fourth began. They took 18 to 44 s with the listing of problems, on a debug build and an overloaded machine.
