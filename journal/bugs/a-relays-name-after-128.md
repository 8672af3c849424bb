# A relay's name after 128

**Found by** a model that held the manual's limits against the code's constants.

**How it showed.** After 128 relays had been removed, `loft cluster add-relay` gave the name of a removed one again, `a-r129`. Nodes refuse a removed relay by name, so its certificate would have been good again.

**Cause.** [The first fix](guards-weaker-than-the-manual.md) numbered a new relay after the count of all that there had been, and took that from a list which keeps only the last 128.

**Fix.** Once that list is full, numbers start above the most that the roster's versions could have added. Keeping the true count would have changed the roster's stored form.

**Cost.** From then on relays have long numbers, such as `a-r275457`.

**Test.** `no_relay_gets_a_removed_ones_number_however_many_have_gone`.
