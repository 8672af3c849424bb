# A zero from a hidden import

**Found by** a tester, with `a-hidden-import-gives-an-older-shape-a-zero`.

**How it showed.** A large import with `O.mass := I3.w * 2` awaited its verdict. The older shape `O` showed `mass = 0`, and queries found it.

**Cause.** An attribute exists while anything names it. The dormant formula named it, and computed nothing.

**Fix.** An older shape's attribute that has no value is absent, if all that names it is hidden and out of force. That covers a rejected import's checks, which stay until they are swept. Only reading changes, so states and digests do not.

**Not built.** Binding the formula only at its verdict. Snapshots and patches would need a new kind of record.

**Test.** `a_hidden_one_gives_an_older_shape_no_attribute`.

**Cost.** None that we know of.
