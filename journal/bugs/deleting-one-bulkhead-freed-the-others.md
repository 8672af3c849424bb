# Deleting one bulkhead of a frozen shape freed its others

**Found by** a model tester. The other could then be moved through the shape, which the thaw threw 2,700 mm.

**Cause.** The bounds share a formula, which went with the bulkhead, and a frozen shape can be given no other. The freeze then loosened the pins that no constraint led from.

**Fix.** A pin is not loose while a bound on something that the freeze holds reads it. Refusing the deletion would not have covered somebody who had not heard of the freeze.

**Test.** `a_frozen_shape_holds_its_other_bulkheads_when_one_is_deleted`.
