# A valve that recut a frozen pipe

A tester found it, with `browser-valve-recuts-a-frozen-pipe`. A valve was put on a frozen pipe of 1,400 mm, which was then cut as 515 and 615, with no refusal or problem.

A freeze pins attributes, and a pipe's pieces depend on other shapes. A valve that was there before could be dragged or deleted too.

Refusing in the editor alone would miss scripts, drags and colleagues who have not heard of the freeze. Comparing a fitting's age with the freeze's would miss an earlier edit that arrives later.
So the rule is on the present state: a fitting that comes off a frozen pipe is frozen too, or is a problem. A freeze of a query or a selection takes those fittings in, and the editor refuses to place one.

It costs a wider freeze: a tee on a frozen branch now holds what places it on its main. An older freeze that left such fittings out has a problem for each, until they are frozen too.

The test is `a_frozen_pipe_keeps_its_pieces_or_is_listed`, in `crates/editor/tests/editing/piping.rs`.
