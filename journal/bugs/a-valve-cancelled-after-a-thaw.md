# A valve that was cancelled after a thaw

**Found by** a tester, with `paper-thawed-block-hides-a-new-valve`.

**How it showed.** A part was released as `freeze = b12`, and thawed. A new valve on its pipe was in no comparison. Once it had replaced the old one, `bom --since --where 'kind = valve'` cancelled a valve.

**Cause.** The query picks nothing in the present. The comparison added back the released shapes, and not their present fittings. The bill told of the missing freeze only if a counted shape had survived, which [an earlier fix](a-block-ordered-with-the-rest.md) brought in.

**Fix.** The comparison adds those fittings. The difference is also refused if the side that lacks the freeze or outline has a shape of its own, since nothing says whether that is in the part. A second tester showed the same where the outline had only shrunk, so a new shape that only the other side's outline covers refuses it too, if one of its kind has gone. Looking for survivors without `--where` was weighed: it misses a valve that was only added.

**Test.** `a_new_valve_on_a_released_pipe_is_listed_though_the_pipe_has_left_the_part`, `a_valve_that_was_replaced_after_its_outline_went_is_not_cancelled`. Only the tester's script was seen to fail before the fix.

**Cost.** A new block is not ordered by `--since` an older whole release, if anything has been deleted since. Its plain bill says the same.
