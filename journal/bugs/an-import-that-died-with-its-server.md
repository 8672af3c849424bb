# An import that died with its server, and one whose answer was lost

**Found by** the model that made [the first fix](an-import-that-was-repeated.md), and the model tester `t-ops`.

**How it showed.**

1. A server died with an import. The layout then changed, so no repeat could make the same edit, and each got 504 for good.
2. An import with `again=true` was added twice if its 200 was lost. A repeated part list replaced a colleague's later value.
3. A repeated draw.io export of Loft's own was added whole again, if one of its ids was taken or one of its shapes had been deleted.

**Cause.** Nothing could show that a try was over (1). A request had no identity but its content (2). A try that had reached the
layout was forgotten, on trust that the file would then add nothing (3).

**Fix.**

1. The repeat asks every server whether a request there is about to send that writer's edit, and whether the server has it in any
   state. After two rounds of "no" it takes the record's place, unless another try has counted itself in meanwhile. That also covers a
   try which sent nothing, so the withdrawal is gone.
2. A parameter `key` names the request. Its record is never dropped for an answer or a deletion. The editor sends one with `again`.
3. Without a key, a repeat that would add as many shapes as the first try gets 409 while any of those is left.

| considered for 1 | why not |
|---|---|
| Wait until the dead server's stream is sealed | A seal only saves space. A batch that turns up later still counts |
| Ask only the dead server, once it is back | A neighbour can hold a batch that its origin never wrote |
| Store the edit with its record | It can take 90 MB |

**Left open,** until [a later entry](an-import-without-a-key.md). Without a key, case 2 stays. A program that wants two copies, as 0.2.0's manual allows, sends the
same bytes as one that repeats a request. Refusing the second would break the first program. TCP's acknowledgement does not show that
a caller got its answer, least of all through a proxy.

**Cost.** A repeat that cannot make the same edit waits for every server, at least 0.5 s. A try that sent nothing used to be out of the way at
once. A part list with a key needs the arbiter. The two rounds rest on a dead server's last message not being in flight for longer than that
server takes to start again, and half a second more.

**Tests.** `crates/api/tests/api/importing.rs`, where the open case is expected to fail, and `an_import_that_…` in `crates/loft/tests/cluster/api.rs`.
