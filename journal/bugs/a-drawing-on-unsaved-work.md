# A drawing on unsaved work

**Found by** a tester, with `browser-offline-import-covers-own-work`.

**How it showed.** Under Work offline, a second drawing was laid on the first, and the report said that it had been moved aside.

**Cause.** A server fits the file to its own layout, which lacks the tab's unsaved edits. Only part lists were refused then.

**Fix.** Drawings are refused too, until those edits are saved. Sending the tab's bounds would have mended the place, but not the ids or the rule that a page is added once.

**Test.** "a drawing waits for unsaved shapes, which it could cover".

**Cost.** Under Work offline, a drawing can be imported only before any other edit.
