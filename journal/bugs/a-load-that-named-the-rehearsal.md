# A load that named the rehearsal

**Found by** a tester, with `bulk-large-import-with-a-formula-hangs`.

**How it showed.** A sound file hung for ever if a formula gave an attribute that a later load read.

**Cause.** A load's references are moved from the rehearsal's writer to the real one, but those of `Op::Given` were not, so servers refused it. The importer then waited without looking at its curtain.

**Fix.** They are moved. A formula that reads an older shape waits for the last edit, and now so does all that names what it gives. The importer stops once its curtain is abandoned.

**Test.** `a_later_load_can_read_what_a_formula_has_given`.

**Cost.** The last edit can be larger.
