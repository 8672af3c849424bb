# A valve that the upgrade silenced

A tester found it, with `bulk-upgrade-hides-a-valve-off-its-pipe`. A valve was on its pipe, with a mount and no ties. After the upgrade from 0.3.0 the pipe moved 500 mm away, and nothing was listed.

The upgrade declares open all that 0.3.0 did not list. But 0.3.0 went on watching such a valve through its mount, and a declaration ends all watching.

Not declaring it would add a problem at the upgrade, and would not help a layout that 0.4.0 has upgraded already. So the upgrade's own reason now counts only while the part is on its mount. Nothing that is stored changes.

The test is `what_the_upgrade_declared_is_listed_once_it_has_left_its_mount`, in `crates/piping/tests/problems.rs`.
