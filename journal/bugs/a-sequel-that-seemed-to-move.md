# A sequel that seemed to move a shape

**Found by** a tester (`again-sequel-is-recorded-as-a-false-move`), in [the fix that brought sequels](a-removal-that-came-first.md).

**How it showed.** A lost edit tied C to A, and Ann removed the tie `unseen`. Once the edit was sent again, the activity said that her removal had moved C from 101 to 1, though C stayed at 101. Take-backs of either change went by that.

**Cause.** A sequel is overdue, so the trailing copy took the keeps that it carried, and it carries none. C fell back in that step. The replay put it right, and the record named the lost edit for that second move.

**Fix.** At level 7 the trailing copy works out a sequel's keeps as it applies it, so its step moves nothing. The replay still decides the final keeps. If it changes one, the record names an overdue edit that came with the sequel.

| option | against it |
|---|---|
| The sequel carries its author's keep | The correction for the first, void removal has a later version, and holds the slot |
| Naming the sequel for the replay's keep | Two sequels along one chain would be named for opposite moves |

Neither was built.

**Test.** `a_sequel_moves_nothing_and_its_lost_tie_is_named_once` gave the tie 200 and the sequel -100, for 100 and 0.

**Cost.** One solve for each removal in a sequel. A sequel is known by its form: a writer's first edit that only ends things, with no keep. If A was moved after the removal, and a cut comes between the lost edit and its sequel, C does follow A for that moment, and the sequel is named for its return.
