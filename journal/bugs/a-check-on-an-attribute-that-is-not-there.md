# A check on an attribute that is not there

**Found by** the simulator, in fork seed 3000003052.

**How it showed.** The problem list said that a check could not be worked out, and `loft check` called the same export good.

**Cause.** The file checker read any attribute that a file leaves out as 0. That is right only for those that every shape of its kind has.

**Fix.** A check that names a further attribute which the file lacks is broken.

**Test.** `a_check_on_an_attribute_that_its_shape_lacks_is_broken`.
