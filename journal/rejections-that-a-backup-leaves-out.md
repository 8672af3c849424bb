# Rejections that a backup leaves out

**Found by** the model tester `break`, who was asked to break [the fix for repeated imports](a-repeat-that-hid-a-rejection.md). **Still open:** no fix was tried.

**How it shows.** An import has a constraint rejected. After a backup and a restore, the same request is answered with `"rejected":[]`, 3 times of 3.

**Cause,** by reading. A backup holds the trailing copy, which keeps no rejections, and the API takes none for "all were accepted". Either the backup carries them, or the answer leaves the field out.

**Test.** `tests/faults/open/a-restore-forgets-an-imports-rejections.py` is expected to fail.
