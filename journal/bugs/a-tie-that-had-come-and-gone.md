# A tie that had come and gone

**How it showed.** A branch set `A.w` to 10 and then `B.w` to 20. A colleague tied the two in the live layout, and the branch removed that tie. Publishing gave 20 and 20, with no question.

**The cause.** The comparison looked for an unseen tie behind each value that does not show, in the branch's last state. A removal leaves the value where the tie put it, and nothing behind it.

| option | why not, or why |
|---|---|
| Look before every removal | A walk over all the branch's values for each, and a step can write and remove at once |
| Ask about every value that does not show | Authors displace their own values on purpose all the time |
| **Lay the branch again without the unseen ties that it has ended** | Chosen. A value that shows there is what its author saw. It costs a second laying, only if some value is hidden and some such tie exists |

A colleague's tie on the branch itself counts as unseen if any step lacked it. So a value that was displaced knowingly after that can be asked about needlessly.

**The tests.** `so_it_is_if_the_branch_goes_on_to_end_the_tie`, which also deletes the tie's shape, and `but_not_if_its_author_had_seen_the_tie`.
