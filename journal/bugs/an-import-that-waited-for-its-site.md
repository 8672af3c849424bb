# An import that waited for its site

**Found by** us, as the cost of [depositing no part of an import](a-deposit-that-was-dropped.md).

**How it showed.** A site died with an import's first loads. `loft import` then waited until it came back, though two sites could save.

**Cause.** No other node could serve that client, and the rest of an import must not be deposited. Nor would that help: its verdict needs all the loads.

**Fix.** If its client can only deposit for 5 s, the importer opens a new one and sends the rehearsed loads again. The first attempt has no last edit, so it never shows, and the servers delete it. An importer's writer makes no other edits, so none waits behind it.

**Test.** `an_import_whose_site_dies_begins_again_at_another_and_shows_once`.

**Cost.** The importer holds all its loads to the end. If the site dies after the last edit is made, that may be saved, so the import still waited for the site, until it could be [withdrawn](an-import-that-could-not-be-withdrawn.md).
