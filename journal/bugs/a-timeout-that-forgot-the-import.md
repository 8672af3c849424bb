# A timeout that forgot the import

**Found by** the model tester `t-ops`.

**How it showed.** With sites 600 ms apart, an import with `again=true` and no key got 504. The repeat that the manual asks for added every shape twice.

**Cause.** The last step has the arbiter forget the try. Running out of time there gave 504, and the write still took effect.

**Fix.** Once that step has begun, the caller gets its 200 or 409 whatever the arbiter says.

**Cost.** If the write is lost, the next such request gets 409 once.

**Test.** `a_try_that_may_have_been_forgotten_is_not_to_be_repeated` in `crates/api/tests/api/importing.rs`.
