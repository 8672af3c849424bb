# An old id fell to a colleague's namesake

**Found by** a tester, with `record-script-removes-a-colleagues-namesake`.

**How it showed.** A script's `V1` was renamed, and then deleted by a colleague. Its `delete V1` took the colleague's shape.
Removing its own rejected `c1` likewise removed a colleague's.

**Cause.** The client looked for the script's own among the namesakes that the layout still had, and else took the id as shown.

**Fix.** It remembers each id that it has reported as renamed or rejected, until a sync. While a colleague's thing has that id, an
edit that uses it is refused as `unknown`. Forgetting the id when the script gives it again would not do: one batch can remove
`c1` and then define it.

**Test.** `an_id_means_nothing_once_the_scripts_own_is_gone`.

**Cost.** A script must sync before it removes the constraint that beat its own under the same id.
