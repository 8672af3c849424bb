# Recording the order along a pipe

## The problem

Only the editor gave [ranks](a-seat-is-one-distance.md), as attributes. So a script or a published branch could lead a valve through a tee on imported or old piping with no problem, and a frozen shape could take no rank at all. Two expected-failure tests showed it.
A fix had to leave stored values alone, give the same file after an export and an import, and cost a write or a move nothing.

## Options

None but the last was built, so they have reasons and no numbers.

| option | outcome |
|---|---|
| list all piping whose order could change and has no ranks | needs no writes. But every old ship would get a problem for each main, and a script that imports and releases would be refused |
| list it only once it has been disturbed, going by the times of writes | a block that is moved whole cannot be told from one that is stretched |
| read the first order from the stale writes that followers keep | right just after an import, and wrong after the first move of a block |
| every author ranks a pipe just before its edit changes the spacing | every write would walk all that it reaches. It also misses a ripple through a tie that its author had not seen |
| imports write the attributes | an export and an import would differ, and so would a release's digest. A freeze still refuses them |
| a post for each pipe | no file has it and no freeze holds it. But it takes over 128 bytes, and outlives its pipe |
| **a hidden number on each guest, written by the edit that ties it** | chosen |

Hidden attributes were there already, for origins. Files, releases, comparisons and the activity pass over them, freezes do not pin them, and they go with their shape. Only lost work had to learn to ignore these.
The write is made where every request becomes an edit, so it holds for the editor, scripts, the API, branches, restores and take-backs alike. An edit with no definition looks at no pipe.

- A turn removes and defines every tie. Recording afresh then would clear a standing problem, and never doing so would carry a rank over from another pipe. So a guest is new unless it was tied to that pipe when the edit began.
- A large import ties a pipe's guests in different loads, so it records them in loads of their own at the end.
- A pipe that is made with one guest records none, which spares most pipes of an import. Whoever adds the second records both.
- Below level 8 nothing is recorded, since 0.5.0 would show the number. The arbiter's server goes through the layout when the level is raised, and then keeps looking at 1,024 shapes every 5 s, for what an old program tied offline.
- The record was first part of the digest, like every other write. The test of what 0.5.0 stored then failed, rightly: its digest changed a second after the raise. So the digest leaves it out. The price is that two copies which differ in nothing else are not found to differ, which takes a fork.

## Ties that are made again, or not at all

At first, whatever was tied again was recorded where it landed. [A trial](a-second-reading-for-level-8.md#the-recorded-order-on-real-servers) showed that to be a wrong guess, in four ways. Now a request can give a recorded rank, and the ties of its batch leave that alone.

| case | chosen | not chosen |
|---|---|---|
| a shape comes back | its piece holds the rank. Undo, the inbox, taking back and releases all make shapes from pieces in one place | The editor stated the rank before deleting, which missed scripts and pipes that went too. A new field in a piece would change how every grave is stored, so its request is a batch of two. A hidden value in the creation would have to be filtered by every reader |
| a branch is published | a step holds the ranks that a rehearsal of its edit wrote, and so do shelved edits | A new kind of part could not be read at level 7. The view's own ranks will not do, since it lays an edit in parts, and so ranks a turned pipe afresh |
| an end slides onto a pipe | it is ranked when it is tied in line, and counts once it is on the pipe | Recording at the slide would make every move look at pipes. Counting it while it is off would list pipes that are only aligned |
| a fitting has no tie | a problem, if it is declared open, has a neighbour, and either is tied to anything | It comes into its pipe by a plain move, so no edit can record that, and a server's pass would leave a gap |

A pipe that comes back by itself leaves its guests their ranks.
The price of the third: an end that a script slides in past other guests is listed, as one with a mount is. In the editor, the one that is dragged is ranked where it lands.
The price of the fourth: a generated ship with fewer constraints than usual leaves such ties out, and now lists them. One with the usual number lists none.
The JSON of a `restore` spells the rank, as it does an origin, since a script may send that as it is.

## A pipe that is turned round

A facing and an old offset are in the ship's axes, so a fitting that missed a mirror of its pipe was wrong in silence.

| option | outcome |
|---|---|
| a facing that is relative to the pipe | would put the valve right by itself. But `facing` is documented as a way in the ship, so a script that sets it, or a file that has it, would be overruled. It does nothing for an old offset |
| the fitting notes the way that its pipe ran | one from an old release has no such note |
| a restore compares the pipe's direction then and now | the inbox has only the fitting's pieces, and an unseen placement is no restore |
| **the pipe and its fittings each count their reversals, modulo 2** | chosen. A fitting that has no count has missed them all, which is just right for an old one |

It is listed, and not put right, since the count cannot say whether somebody meant it. A third case turned up while writing the test: a colleague's unseen resize restates the facing, and so undid the mirror. The count is now written with the facing and the sizes.
Renewing an old seat would have cleared the problem by the next turn, so one that is in doubt is not renewed.

A restore does see the mirror, and now puts an old fitting right: it negates the offset, and reverses the facing. The count cannot tell a mirror from half a turn, so the symbol is reflected as for a mirror.
The catch is a fitting that differed from its pipe already when it went, which this would move. A release has the pipe as it was, so such a one comes back as released. The inbox has not. But there the fitting was at its wrong end unless somebody had moved it, so a move by hand now gives it a seat, which nothing mirrors.
A script's move gives none, and such a fitting was mirrored a second time, unlisted. Having the author write the count with the offset would have cleared the problem on an undo too. So the piece that is kept of a deleted shape now says whether it differed then, in a flag that only constraints used. One that did comes back as it was, and differs again even if a later mirror has evened the count.

A script's `set`, or 0.5.0's mirror, reverses a pipe without counting. A release says how the pipe ran, so its restore sees that, and gives the fitting the other count, which lists it. It is not mirrored, since the script may only have renamed the ends.
The inbox, an undo and a take-back have only the fitting's piece. Listing every old fitting that comes back so would also list a plain deletion and its undo. Its stored position is no help either: a swap of the ends leaves the middle where it was.
So the piece now notes the way that the pipe ran, in the spare values of its flag's byte, and one rule serves all four returns. A grave has that from level 8. An older one cannot say, so its fitting comes back as it was and is listed, at the price of one needless **Keep this order**.
A level-7 grave has no flag at all now, since a server of 0.5.0 sets none and the two must store the same bytes. The editor's Delete gives a seat to a fitting whose formula it knows, so an undo needed this only for a script's own formula.

## Undoing a move that renewed a seat

Renewing outside the history, as a deletion does, would have stopped the undo of the import that made the fitting. So the step stays whole, and notes the first seat. If its old ties cannot come back, the rest is taken back to that seat.
