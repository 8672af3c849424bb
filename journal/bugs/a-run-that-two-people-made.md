# A run that two people made apart

**Found by** the model tester `t-tab`.

**How it showed.** One person put a run's start on a tank while another, offline, drew one more pipe from its other end. That pipe could then be moved into the tank, and nothing was listed.

**Cause.** "Passes through" was only a check, which an author makes for the pipes that they can see. Neither saw both the tank and the new pipe.

**Fix.** The problem list follows the run from each mounted end, and lists a pipe that is inside the shape, as the kind `through`. It stays silent where a check or a constraint names both,
where the run was aimed at the inside, and past a joint of three pipes, where nothing says which is the run.

**Not chosen.** Having a tab add the missing checks when it sees both. That needs a tab to be open, and would put back checks that people have removed.

**Cost.** A walk of at most 64 pipes from each mounted end, for each list. Removing such a check no longer hides the problem: empty the mount, or accept it in the release.

**Test.** `a_run_that_two_people_make_apart_is_listed_when_it_passes_through_its_tank`. `breaking.rs` holds the list against plain geometry.
