# The inbox passed its limit

**Found by.** A tester, with `the-inbox-passes-its-limit-with-mentions`.

**How it showed.** `GET inbox?limit=1` gave three mentions. Any beyond the newest 1,000 were on no page.

**Cause.** Only lost work was paged. Mentions and breaches were put in front of the first page.

**Fix.** All three kinds have a place in one order, and `next` can name any.

**Test.** `the_pages_of_comments_and_of_an_inbox_keep_to_their_limit_and_give_each_mention_once`.

**Cost.** Every page gathers the caller's mentions.
