# Two people replaced one tie, and neither tie stood

**Found by** a model tester, who played the same requests to two builds and compared their exports. It was never released.

**How it showed.** Ann gave `t` a new gap and moved one of its shapes, in one edit. Bob, offline, replaced `t` with `u`. His `u` was rejected for hers, and a server then removed hers. She was not told.

**Cause.** Her edit looks like a turn, so her `t` is an [heir](../what-outlives-a-removal.md). Only an edit that gave the id again counted as its rival, so his counted as a removal, although a replacement's removal falls with its definition.

**Fix.** No replacement's removal orphans an heir, and nor does a forerunner that is in reserve for one.

**Test.** `of_a_turn_and_a_replacement_under_another_id_one_stands`, in both orders of making and of arrival. It failed without the fix.
