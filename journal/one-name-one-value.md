# One name, one value

## The problem

An attribute's type was part of its name. `material = 316` could never become `316L`. If two people added the name at once, as a number and as a text, the number showed even if it was older, the text became `material~text`, and nobody was told, since both writes "showed".
[An earlier try](bugs/a-first-value-fixed-the-type.md) took the number away and wrote the text, and was withdrawn: lost work, the activity and restoring all took those for two unrelated writes.

What had to hold: a name has one last write; the loser is told; an equation that reads the other type gets the error value; no schema, since two sites would declare it differently; all that level 7 stored opens with the same values and digests; and no new risk to convergence.

## Options

None but the last was built. The sizes are from reading the code.

| option | for | against |
|---|---|---|
| One attribute whose raw value is tagged | The cleanest model | A cell's type is a bit that the solver's bodies, lines, captions and columns all branch on, and templates, pins, snapshots, patches and the digest store. Level 7's layouts can hold both types under one name, each with its constraints, so the old form would have to stay beside it |
| Every write also writes a marker to the other type | No new rule: both cells merge as ever, and the same edit wins both | It must be every write, since the rival may be unseen. That doubles the ops of each part list and of each drag of a label, and the cells of every column, for a rare case |
| A write kills the older rival as it is applied | Equations always get the error | It commutes only if level 7's writes do so too, and then a replayed log has other values. Taking a step back could not restore what was killed |
| Settlement ousts the loser by a correction | Carried by the cut, so levels are easy | Both show until then, which in a partition is hours, and it puts a rule about values into replays |
| The solver overrides the loser's wish, as a pin does | Equations always get the error | A fourth kind of wish in the reference solver, in keeps, and in settlement's replays |
| **Keep both cells, and choose when reading** | Merging, solving, keeps, corrections and every stored column are untouched. What shows is a function of the state, so it converges if the state does | The reader must tell level 8's pairs from level 7's, and equations need an explicit write |

## What was built

A shape's number and text of one name are **rivals**. The one that the later edit wrote **outranks** the other, which does not show. One test, `is_absent`, already decided what shows, so exports, queries, freezes and plans followed with little change. An outranked write is no source, so the rule for lost work finds it with no new case.

**Telling the levels apart.** A priority has no room for a level. A flag on each shape would add a hidden write to most edits of attributes, for lost work and branches to skip. So the layout has one time: that of the earliest `Op::OneValue`, which an author adds to a write of a further attribute if its copy has none. It merges as a minimum. Every level-8 write is at or after it, and a pair is left as level 7 showed it only while both writes are before it. A layout without it has the bytes and the digest that it had.

**Equations.** An author who writes one type also **ousts** the rival, if it has one: it writes a value of the wrong type there, which every release already stores as the error value. That is an ordinary write, so an equation that the author had not seen gets the error too, by the ordinary rules. The op describes itself, so the history and handed-back edits skip it.

## What the seeded tests found

They give a few shapes numbers, texts, errors and emptyings under two names, one of which equations name. The plain rule is that a name shows its last write, and that each writer's last is told if it differs and nobody named it. Convergence, snapshots and patches passed from the first run. Every failure was in what is named, told or shown.

| first guess | what failed | now |
|---|---|---|
| Oust only a rival that shows a value | A lost number stayed in its author's inbox after she had written a text, since the record goes by field | The rival is always written. Everything that goes by a field's last write then holds for the name, and settlement needed no second key |
| An emptying writes both cells alike | Its loss was told twice | Of two writes of one edit that give no value, the later outranks the other |
| A keep counts as its cell's value, and an equation protects a cell from a later emptying | Removing a constraint then hid a colleague's write, unnamed, for a false notice | Only writes and pins order rivals. A keep only spares a cell from an older emptying |
| Whether a write shows may depend on keeps and on what names its rival, and a pin on one rival is enough | Seeds 895 and 434 of 1,500. A write ceased to show with no change that a cut looks at, and freezing a neighbour swapped two names | Lost work goes by writes alone, and pins decide only where both have one. Both seeds are kept |
| A text for a locked number becomes an ousting that never shows | It would show as an error if the lock or the freeze had gone meanwhile | It is left out, and listed as `held` |
| A shelved edit keeps its ousting, as an emptying | Where the ousting came second, it emptied the new text | It is dropped there. A branch's own step keeps it, as what the step replaced |
| The activity needs only values | Two cells that swapped names and kept their values were in no feed | It compares the names too |

They also showed an older fault: a change that emptied an attribute and then deleted its shape was taken back without the attribute. Another is still open: a lost emptying is recorded, and restored, as 0. Its fix needs a way to say "absent" in a JSON `set`, which the inbox's `restore` is.

## Cost

- `~text` and `~number` remain for two cases: level 7's pairs, and a cell that an equation still names. An export must name that cell for its equation to import. Both are listed as `twin`.
- If a text's author had seen no number, nothing ousts it, and an equation goes on reading it. That is a `twin`, and not the error value. The two options that would close this are in the table.
- While a `twin` stands, a take-back, a restore or a branch can leave the derived name on the other cell of the two. The seeded tests of plans therefore change types only where no equation reads them.
- A further attribute costs one more look-up of its name when it is read or written. One that has had both types costs two ops for each write.
- The editor and part lists still refuse a text over a number that an equation names, since that is nearly always a slip. The client and the API take it.
