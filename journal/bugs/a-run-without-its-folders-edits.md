# A new run lacked its folder's saved edits

**Found by.** A tester, with `record-new-run-lacks-own-saved-edits`.

**How it showed.** A laptop saved a move at a cut-off site. Its next run, at another, showed no move, and replaced its stored copy.

**Cause.** When a node lacked anything of the stored copy, the copy took its snapshot, whatever that lacked.

**Fix.** The first hellos name the writers in the folder's memos. If a node's layout lacks an edit of theirs that is stored and not in the journal, the copy opens apart. It then does as the last run would have: it looks for a node that has all, and deposits meanwhile. If all sites can sync within 3 s, nothing is merely behind, and the client opens again from a node. So a folder still works after the cluster has lost data.

**Test.** `at_a_site_that_is_behind_it_has_its_saved_edits_and_saves_more`. It was written with the fix: the script is what failed first. `it_gives_up_saved_edits_that_the_cluster_has_lost` guards the way out.

**Cost.** Such a run opens up to 3 s later. Until it reaches a node that has its edits, it sees no colleague's new work, and its own is `unseen`. Level 6 has no deposits, so there it is as before. The simulator does not use the rule. The editor [came later](a-tab-without-its-browsers-edits.md).

**Rejected.** Opening apart whenever a node lacks anything: a laptop that had only watched would be shut out of a living site. Sending the saved edits again: in a busy yard they rest on colleagues' edits that the site lacks too.
