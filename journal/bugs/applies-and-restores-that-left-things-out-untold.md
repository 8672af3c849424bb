# Applies and restores that left things out untold

A second reading of [the first fixes](applies-that-found-nothing-to-do.md) found these. The tests are the last four of `crates/difference/tests/releases.rs`.

| how it showed | cause | fix |
|---|---|---|
| After a thaw, a restore deleted a new branch pipe and left its valve | A lost part took in only the shapes that were tied to it directly | It goes on through new shapes |
| A new shape with no tie stayed, or was not carried, with no word | Nothing tells whether it belongs to a part whose query finds nothing | It is left out with a question |
| An apply of two different blocks, or with `--where` outside the part, found the layout "that way already". From reading | No shape to compare gave an empty difference | It is refused |
| A change from `Steel` to `steel` would take the first away and leave the second out. From reading | The check for another spelling counted the attribute that was going | It passes over those |
| `steel` came to one shape while others had `Steel`, so a bill by either missed some | Only the shape's own names were looked at | A name that is new to the sister, and that it spells otherwise, is asked about |

Deleting every chosen new shape of a lost part was not built: with a wide query it would take in other blocks' work. Nor was respelling, since formulas and later differences name the attribute too.

**Cost.** A difference may have the field `unplaced`, which a node of 0.4.0 refuses. After a thaw, a restore with a query wider than the block asks as long as that finds any new shape.
