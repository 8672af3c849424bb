# Whoever may have forgotten answered as if it had not

One rule covers these: who cannot prove that it has all that was saved must ask or wait.

## A server that woke beside an old disk

**Found by** the simulator, in three seeds of 91,000, such as 405130800.

**Cause.** Servers 0 and 1 saved an edit while 2 slept, and then 1 was rolled back with no trace. A bookmark proves that 2 has forgotten nothing. It was also taken as a reason not to wait, so 2 served 25 ms after waking,
on the word of 1, though 0 was up and about to answer. It called itself a witness, too.

| option | result |
|---|---|
| Never serve beside a peer that is no witness | With the third dead, one restart would stop the site's saving. That case looks just like a plain restart, so it [has no fix](a-sync-after-an-unseen-rollback.md) |
| Always wait for the whole site, or 2 s | Every waking beside a dead server would take 2 s |
| Go on at once only with witnesses | Two that wake together would each wait for the other to become one |
| **That, and a server with a bookmark tells its peers that it is a witness from its first report** | Chosen. It is true, since all that peers ask of a witness is that it has forgotten nothing. It needs no new message |

Beside a restarted peer, a woken server now waits as that one does, and is no witness in its own eyes until the third has answered.

**Tests.** `a_server_that_wakes_beside_a_restarted_one_waits_for_the_third`, and the two after it.

**A false alarm in the same words.** In 1720131105 a new server had begun to serve beside an old disk, which the checker allows until it is a witness. But the allowance ended when that *disk* recovered, which was a moment before this server fetched the same edits.
The messages showed that it was no witness yet. The allowance now belongs to the server that met the disk, and still ends when it is a witness.

## A machine whose notes went back

**Cause.** A machine [notes what other sites have answered](an-address-that-restarted-and-forgot.md), and took a missing note for proof that it had never answered. A disk that is rolled back gives the same.
So during a cut it said `saved`, restarted, and gave 404 from the other side.

| option | result |
|---|---|
| Delete the notes, and ask every site after each start | A cut-off site could not read through a machine that had restarted |
| Delete the notes, and ask only its own site where that has a server | It opens a hole that needs no rollback: another site answers while its own is down, the machine restarts, and its own comes back cut off |
| **A note only adds to what must be shown, and every start counts as having forgotten** | Chosen. The mark of a whole notebook is gone, and so is the note that its own site had answered |

**Cost.** After each start, a machine's first read of a layout that another site serves waits for every site of that layout, as a relay's does. Saving waits for none.
**Left.** The second row's case together with a rollback. It looks just like a restart at a cut-off site, which must answer.

**Test.** `a_machine_never_answers_from_a_server_that_lacks_what_it_called_saved`.

## A new run on a cloned folder

**Cause.** A server that has merged a patch and is cut off again suspects a writer, and cannot reach the logs that would tell a clone from a client that resent. It kept a snapshot from that writer's copies, but for one with no layout at all,
which could do nothing meanwhile. That one then lacked its own saved edit.

| option | result |
|---|---|
| The welcome passes on the doubt, and the copy says so | A new message, event and line in the editor, and the layout is as wrong as before. A script would go on and make the shape again |
| **It waits, as every other copy of that writer does** | Chosen. It deletes the exception |

**Cost.** An honest client that worked on both sides of a cut, lost its stored copy, and starts at a site that was cut off again before its audit, opens only after the heal. Its colleagues open as before.

**Test.** `so_does_a_new_run_at_a_server_that_is_cut_off_again_before_it_has_mended`, which had been expected to fail.

## A site that was behind in time

**Cause.** After a power cut, with five clocks of nine heard and one of them slow, a site [must take the slow one](../no-edit-from-the-future.md#what-no-rule-can-fix). A laptop with a right clock was then in its future, and after a minute its edits were handed back.

| option | result |
|---|---|
| A copy hands nothing back while its site is cut off | It needs no message. But a laptop with a fast clock would go on stacking edits on the early one through a cut of hours, and lose them all at the heal |
| **The minute begins anew while the unheard clocks could move the median** | Chosen. That is only so after a start, since a clock that has been heard is counted on |

A relay holds early edits itself, so from level 8 its server tells it, with each heartbeat, that the time is in doubt. A message that repeats needs no state at the relay, and none for its second connection.

**Left.** A cut-off site that was suspended has heard all clocks, and cannot know that it stood still.

**Tests.** `a_site_that_may_be_behind_holds_an_early_edit_until_most_clocks_are_heard`, and `its_wait_does_not_count_while_the_server_doubts_the_time`.
