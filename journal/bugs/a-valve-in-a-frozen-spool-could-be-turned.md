# A valve in a frozen spool could be turned

**Found by** a model tester, on a cluster with one server.

**How it showed.** A frozen pipe was welded straight to one that was not, which had a check valve. Turning the valve round, or making it a globe valve, changed the frozen pipe's spool with no `recut`. Lengthening that pipe gave one.

**Cause.** The digest of a spool that runs on beyond a freeze had each part's kind, number and ports, and no more.

**Fix.** It also has the valve's type, the inlet and the specification. A tag still does not count, so one beyond the border can rename the spool.

**Test.** `a_valve_beyond_that_is_welded_into_a_frozen_spool_keeps_its_type_and_its_flow`.

**Cost.** Freezes that earlier builds of 0.7.0 made show recuts at such borders. Those of 0.6.0 do not.
