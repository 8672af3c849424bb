# A release that the upgrade turned

**Found by** a tester, with `papers-upgrade-changes-a-released-part`.

**How it showed.** A part that 0.4.0 released could not be exported by command, and the API served it with another `facing`.

**Cause.** A part's digest covers facings that are worked out at each opening, and their rule had changed. The route ignored the digest.

**Fix.** `FacingRule` has each rule that a release has used. `open_part` takes the one that gives the digest, and fails if none does. Storing the facings was considered: older records lack them, and a part of all valves would put thousands in the register. Both rules still ask piping what a fitting is joined to, so a change there needs a rule of its own.

**Test.** `a_released_part_keeps_its_bytes_whichever_rule_turned_its_fittings`, on files that 0.4.0 wrote.

**Cost.** Opening such a part clones its layout, once or twice.
