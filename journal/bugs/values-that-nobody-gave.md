# Values that nobody gave

**Found by** model testers, with three scripts that each asked for a problem, a notice or an exit status, and got none.

| how it showed | cause | fix |
|---|---|---|
| Offline, Ann defined `A.reach := C.w` and `B.x := A.reach + 100`. C had been deleted, so the first was rejected, and B moved to 100 under "no problems" | An attribute that only an equation names wishes for 0 | It is a problem, `unset`, while it is a source with no write and no keep. So is one that was emptied while a colleague tied it |
| One `set` of a frozen value and a free one was `saved`. The frozen one never showed | Only an edit that is held whole was refused. Its author names the held write itself, so no inbox hears of it | `applied` and a draft list it as `held` |
| A pipe's end came to divide by zero. The pipe left its block's cut list, which exited with 0 | A region read the error as 0, as the canvas does | A bill's regions have three answers |

**The three answers.** "It matches every region" is not enough: `not touches(...)`, the rest of the ship, would then lose the pipe. Each region is bound with the answer to give for an error, and a `not` flips that. A bill runs the query a second time with the opposite answers. A shape that only the first run picks is counted on suspicion, and the bill exits with 3. Without that, a valve in error would be ordered once for every block, with status 0, since only a pipe has a length to show `#error` in. An outline in error puts every shape in doubt.

| weighed | why not |
|---|---|
| The unwritten attribute is the error value | It changes solved values, so stored layouts would open with other digests |
| Rejecting the second definition with the first | The attribute can as well be emptied, or its formula removed as it is rejected. One test of the state covers all three |
| Refusing an edit that is held in part | The interface says that it is applied, and a `move` of a block with one locked frame depends on that |
| Changing `touches` for every query | A released part is stored as its query, and its digest is that of the shapes which this picks |

**A trap.** A `move` of a pump and its label skips the label, which is computed one-way and then follows. Listing every skipped attribute would call that held. So the list is made after the solve, and has only what does not show the value that was asked for.

**Tests.** `an_attribute_that_is_read_and_that_nobody_has_written_is_a_problem`, `an_edit_that_is_held_in_part_names_what_is_held`, `a_shape_whose_place_is_an_error_is_in_the_bill_of_every_region_and_that_is_said`.

**Cost.** A `set` of several values looks up the hold on each, where it stopped at the first free one. A bill with a query tests each of its shapes twice. A layout file has no way to say `unset`, so the 0 is a written one once it is imported.
