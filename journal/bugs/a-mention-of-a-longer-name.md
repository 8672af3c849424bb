# “@ann berg” also told “ann”

**Who found it.** A tester, in the browser.

**The cause.** A name may have spaces, and each reader looked only for its own.

**The fix.** The longest name wins, of those who have commented on the layout.

**The test.** `a_mention_of_a_longer_name_is_not_for_its_first_word`.

**Still open.** A copy knows no other users, and a viewer may not list them. So it still happens for somebody who has never commented. The test after that one shows it.
