# Published twice across an upgrade

**Found by** a tester's check of a record, with `record-branch-published-twice-across-upgrade`. Three tries at publishing came within 0.5 s of the raising of the level, with no other fault. Two saved an edit each, and the layout had the valve twice.

**Cause.** Our own: since branches have identities, a try's key in the register is another from level 7 on. Tries on the two sides of the raise never met.

**Fix.** A try knows both keys. In the one change of the register that records it, it looks under the other key too, and waits for any edit there that it has not seen.

**Weighed.** Keeping the old key at both levels joins the tries of two branches of one name. Copying the other key's attempt under its own would refuse a namesake for good.

**Cost.** During an upgrade, a publication can get one 409 if a namesake is published at that moment.

**Test.** `tries_on_both_sides_of_an_upgrade_send_one_edit`, which failed with "it is published twice".

The same tester found that 0.4.0 refuses a take-back that 0.5.0 has worked out, for its new field `result`. Nothing is lost. Leaving the field out at level 6 would leave previews with nothing to consent to, so it is an upgrade step.
