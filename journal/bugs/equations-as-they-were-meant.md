# Reading what people type

## An equation's length

A constraint is stored as a template and its last constant, so that many share one parse. The editor took that constant for the gap,
and the attributes as spelled for its edges. So `B.x = 50 + A.right` was dimensioned as 0, typing 80 there added 80 to the 50, and
`B.cx = 8000 - A.cx` read "line up". The side came from the constant's sign, so after a gap of -20, typing 50 gave -50.

| option | verdict |
|---|---|
| Store every equation in a normal form | Exports would lose their author's spelling, and digests of stored layouts would change. Not built. |
| Add the difference to the text | Right, but `50 + A.right + 30` grows with each edit. Not built. |
| Work out a normal form when describing | Built. An edit keeps the spelling if changing the last constant gives the wanted form, and otherwise writes the form out. |

Writing the form out can change which attribute comes first: `B.w = 600 + A.x - B.x` becomes `B.right = A.x + 600`, which would move B
where the first resized it. So the new definition names its follower. A test holds 1,500 random arrangements against the plain
spelling, and against the distance measured between the shapes.

Edges that face each other fix the direction, and a negative gap is an overlap. Like edges, and two pipe ends, fix none. A signed offset
there would show a pipe placed 200 to the left of another as -200, and typing 300 would throw it across. So it is a distance.

## Numbers

A new attribute's type can never change, so it is a length only if it has the unit or reads back digit for digit. `12.50` therefore becomes
text. That loses nothing and shows at once in an equation, while `1.10` read as 1.1 is a wrong revision that nobody sees.

Decimal commas are read only in the editor. `min(A.x,50,5)` has three arguments for programs and files, and must go on having them.

## Search

Timed in Chromium on 250,000 labelled shapes, a quarter of them with Danish letters, for a query that matches none. Five searches
each, on a busy machine, so the figures are rough.

| | load average | ms |
|---|---|---|
| ASCII case only, as before | 24 | 64 to 88 |
| every text folded into a buffer | 24 | 185 to 220 |
| ASCII case only, as before | 40 | 70 to 125 |
| ASCII texts compared in place, the rest folded (chosen) | 40 | 147 to 158 |

Folding goes through both cases with the standard library, and adds no tables. It does not join a letter to a separate accent.
