# A loss with no shape

**Found by** a model that read the client's manual.

**How it showed.** A client with a folder relabelled 3,000 shapes offline, and ended. A colleague deleted three of them. The next run reported two of the losses
with `shape` and `restore` as `null`, so their user could neither find them nor bring them back.

**Cause.** The folder noted only 1,000 shapes. That limit is the tab's, which rewrites all its notes at each change. A folder only appends.

**Fix.** A folder notes every shape that the copy watches. A tab keeps its limit.

**Cost.** An edit of 50,000 shapes with `--dir` took 0.6 s until `applied`, up from 0.2 s, and its notes took 22 MB. That is one run of a debug build on a busy machine.

**Test.** `a_restarted_client_can_name_any_of_thousands_of_shapes_that_it_changed`.
