# What a closed tab leaves

**Found by** the model tester `tab`, who was asked to break [the notices for later tabs](work-that-had-yet-to-arrive.md).

| how it showed | cause | outcome |
|---|---|---|
| With four idle tabs open, a closed tab's work was no longer watched. | The browser kept the four keepsakes that were renewed last, and a closed tab renews nothing. | Fixed. Past four, those go first whose edits another has too, and up to 16 are kept. |
| **Bring it back** gave an old part number. | Only edits that were dated after the note were taken from the history, and an offline edit is dated before it arrives. | Fixed for texts, which take their newest write. |
| It gave an old place. | A move by way of a constraint is in no history of the shape. Nor can a number's newest write be taken, since a constraint may have moved it before the note. | [Fixed later](a-shape-as-it-was-deleted.md). The editor now warns if a noted constraint has gone. A fix needs the shape's values at its deletion, which a server would have to solve for. There was no time to try that. |
| Nobody is told who returns by another node's address. | A browser keeps each address's storage apart. | Open. The keepsake would have to live on the servers, for each user. That was not tried. |

**Tests.** `keepsakes.test.ts`, and the two in `restoring.rs` that are expected to fail.

**Cost.** Up to 16 keepsakes in the browser's storage, where there were four.
