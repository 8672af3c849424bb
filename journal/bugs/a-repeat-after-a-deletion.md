# A repeat after a deletion

**Found by** the project itself: [an earlier fix](an-import-without-a-key.md) left it open.

**How it showed.** A keyless import's answer was lost, a colleague deleted all that it had added, and the retry added it again.

**Cause.** The request was taken for a new one, so that deleting an import and making it again would work. The two cannot be told apart.

**Fix.** One rule for all: the same request is a repeat. Whoever wanted it again is told to give a `key`, and loses nothing. The code that guessed whether anything was left is gone.
The editor knows whether its dialog has sent the request before, and if not it sends it again with a key.

**Cost.** A script that deletes an import and makes it again needs a `key`. The editor uploads such a file twice if it is too large to undo.

**Tests.** `a_repeat_without_a_key_brings_back_nothing`, and "imports a file that is too large to undo again…" in `web/tests/files.test.ts`.
Two tests that expected the keyless import to be made again now expect 409, and then 200 with a key.
