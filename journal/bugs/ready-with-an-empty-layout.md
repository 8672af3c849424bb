# Ready, with an empty layout

**Found by** a tester, with `bulk-up-skips-its-interrupted-import`.

**How it showed.** After an interrupted `loft up --import`, every start skipped the import.

**Cause.** It is skipped once there has been an edit, and hidden loads are edits.

**Fix.** The folder has a file `import-unfinished` while the first import runs. If that is there and no shape shows after a sync, the import is repeated.
Looking only for an empty layout would have brought back a ship that its users had deleted.

**Test.** `up_repeats_its_import_if_that_was_interrupted_and_only_then`.

**Cost.** A folder that 0.4.0 left so has no such file, and needs `loft import`.
