# Advice for another interface

**Found by** a model tester. When a site did not answer, `loft history --sync` and `loft problems` advised `sync=false`, which only the HTTP API takes.

**Cause.** They printed the server's message as it came.

**Fix.** They name `--no-sync`. A command that goes on without the sync leaves the advice out.

**Test.** `a_timeout_names_the_commands_own_option`.
