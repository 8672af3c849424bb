# A command whose server froze

**Found by** the model tester `oper`.

**How it showed.** The server that `loft backup create` or `loft release create` had picked was stopped before it answered. The command hung for ever without a word, though eight servers were well.

**Cause.** A command probed servers once, at its start. After that nothing limited the wait for an answer, and only a backup limited the wait for its body.

**Fix.** Every call to the servers now watches for silence as a relay does, with the same code. It probes each second, and gives up after 15 s with no answer to any probe. A read then goes to the next
server, and a change says that it may have been made. A body is watched only between its pieces, so one that moves slowly is never cut off.

**Test.** `a_call_ends_if_its_server_freezes_and_not_if_that_is_only_slow`.

**Cost.** One small request a second while a command waits. A server that is paused for over 15 s fails a `loft release create` that used to outlast the pause. A relay also counts 5 s of failed dials as silence.
