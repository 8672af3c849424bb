# Captions with holes

**Problem.** With 25,000 captions built from one title, each key built and interned them all, and every other key scanned all attributes for unused strings: 20 to 50 ms. No
eager design gets near a budget of microseconds, since writing 25,000 strings is most of a millisecond.

| option | verdict |
|---|---|
| Evaluate a text formula when it is read | Not built. A chain of formulas would make a read cost its length, and the size limit needs every caption's length after each edit. |
| A caption is a fixed text with holes for shared ones | Built. A caption of a caption is flattened, so a read costs only its own length. |

It is the trick of a base plus offsets. A followed text's raw value stays the same while its string is replaced, so nothing downstream is stale, and texts that are merely equal to it
follow for nothing too. A key now takes about 10 µs.

- **The size** counts each caption by how much longer it is than its own write. Captions with the same holes and the same two lengths count alike, so a key goes through a few classes.
- **Too long is an error value**, and so a new raw value. If any class would cross the limit, or some follower was worked out in full, the text gets a new shared string, and all is evaluated as before.
- **Readers keep `&str`.** A caption remembers its string once read, and a key forgets those that were, which costs no more than the reads did.
- **Strings are counted**, at the places that already counted their bytes, so the scan is gone. Those of an opened snapshot are pinned instead, which spares opening a count for each of millions of cells. At worst a copy keeps the strings that it opened with.

The first key still took 34 ms, to turn each plain text into a caption. Opening now does that for a text with thousands of readers, at about 1 µs and 280 bytes each.

The seeded test found one wrong answer at its fourth seed. A shared text belonged to the node at which it was first typed. When a body of equal texts was cut, that node could leave with the other piece, and go on replacing a
string that its former neighbours still showed. It now belongs to the body's entry.

Captions of one *number* are still built one by one, at 340 ns each.
