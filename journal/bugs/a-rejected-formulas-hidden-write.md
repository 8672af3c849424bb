# A rejected formula's hidden write

**Found by** the model tester `solver`.

**How it showed.** Alice set the new attribute `Tank.clearance` to 750 and deleted Pump. Bob, offline, defined `Tank.clearance := Pump.w + 100`.
That was rejected, and the clearance was 0 on every copy.

**Cause.** To give a formula its output, the author put a write of 0 in the same edit. A rejection drops only the constraint.

**Fix.** The author writes nothing. Layouts could already hold an *unwritten* attribute for as long as a constraint or a keep named it, for the sake of
modified clients. But its constraints waited, since all such attributes had one priority and a plan needs a total order. Now each has a priority of its
own, at time 0, from a hash of its shape and name. So the rule about waiting is gone, with its special cases in verdicts, checks and loading.

That also removes the filter by which the review after a fork skipped such constraints: in simulator seed 2000025068 an accepted lock was never enforced.

| other ways | why not |
|---|---|
| A write at the lowest priority | It spares the colleague's value, and still leaves the attribute behind. |
| A write that is made at the verdict | Patches go by a write's time, so they would not carry it. |
| Only a formula's output may be unwritten | The same edit may link that output both ways. |

**What I missed.** At first a check did not hold such an attribute. One on a rejected formula's output then named nothing, the export could not be imported, and
`loft check` disagreed with the list of problems. Simulator seed 3000003052 showed the last. Checks now hold it as constraints do.

**Tests.** `crates/layout/tests/unenforced.rs`. The seeded runs with forged definitions are now compared with the plain model too.

**Cost.** No format changes. An edit that 0.2.0 made still has its write. If a formula is removed while it is being rejected, the slot of its
corrected keep holds the attribute, which then shows 0 unless somebody has written it.
