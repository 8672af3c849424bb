# A cursor from a lost past

**Found by.** A tester, with `api-restored-feed-takes-a-lost-cursor`.

**How it showed.** A cluster that was restored from an older backup told a follower that nothing was new, until somebody edited.

**Cause.** A cursor beyond the record's end was taken for one from a server that is ahead.

**Fix.** The server syncs, and a cursor that is still beyond the end gets 410. A cursor must also name its step's very cut, and not merely a later time, since a backup's forecast numbers steps in cuts of its own.

**Test.** `a_cursor_from_after_the_backup_is_refused_before_anybody_edits`.

**Cost.** Without `sync=true`, such a request may wait 2 s for the sync. If that does not come, as during a cut, it gets an empty page as before.
