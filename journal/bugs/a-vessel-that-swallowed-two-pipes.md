# A vessel that swallowed two pipes

A tester found it in a browser. A vessel of an imported drawing was dragged over one of its instruments. The two pipes between them then lay inside it, and no problem was listed.

The search followed only ends with mounts, gave up if the first pipe ran inwards, and skipped the first two pipes. It relied on the editor's checks for those, and an import has none.

Now every joined run is followed, from its first pipe. Geometry cannot tell this fault from a pump that is meant to be in a tank, so a run that heads inwards is listed unless something says that it is meant:
it stays inside and ends on nothing else, it stays inside a box, it starts well inside, or its first pipe has a check on its direction. A run over other equipment is still a plain crossing.

The test is `a_run_that_turns_into_its_tank_is_listed_unless_it_is_meant_to_be_there`, in `crates/piping/tests/contacts.rs`.
