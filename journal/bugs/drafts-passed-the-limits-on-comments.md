# Drafts passed the limits on comments

**Found by** a tester, with `access-viewer-passes-comment-limits-by-api`.

**How it showed.** A viewer drafted 5,000 replies, and then saved them all. Nobody could comment after that.

**Cause.** The limits were checked only when a draft was made.

**Fix.** They are checked again when it is saved, for branches too. Edits from copies are not: a node cannot tell a modified client from
one that was offline while the layout filled, whose work must be saved. A second, higher limit there was not tried.

**Test.** `a_draft_is_refused_if_its_thread_has_filled_since`.

**Cost.** One read of the layout for each draft with a post.
