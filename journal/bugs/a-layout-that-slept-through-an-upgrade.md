# A layout that slept through an upgrade

**Found by** a tester, with `ledger-rested-layout-misses-a-finished-upgrade`.

**How it showed.** After `loft cluster upgrade` had succeeded, a layout that woke while one machine was off stayed at level 6. It lost a tie to a rejected replacement, and could not save `unseen`.

**Cause.** The command passed over resting layouts. They were to raise themselves on waking, which takes all their servers.

**Fix.** The command raises every layout, archived ones too, while it knows that all machines are there. Letting a layout raise itself without the absent servers was weighed: a site that is cut off has no arbiter, and would stay behind even so. At first it also woke those that had the level already, which an older test caught. A layout still follows `main`, since the command of 0.4.0 may do the upgrade.

**Test.** `an_upgrade_raises_the_layouts_that_rest_or_are_archived`. It replaces a test that demanded the old level after the upgrade. Only the tester's script was seen to fail before the fix.

**Cost.** An upgrade wakes each layout once.
