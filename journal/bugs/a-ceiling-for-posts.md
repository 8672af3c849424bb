# A ceiling for posts

**Found by** reading. It was a known issue.

**How it showed.** A viewer's modified client could add comments without end, and every copy holds them all.

**Cause.** Only authors and the API checked the totals.

**Fix.** Once a board is at twice its limit, nodes take no more posts for it from anybody who has over a sixteenth of that limit. A server looks each second, and a relay asks its server. Ending posts always works.

| option, unbuilt | why not |
|---|---|
| Refuse at the limit itself | Somebody who commented offline while the layout filled could save nothing more, since edits are saved in order |
| Hand such an edit back | Another node may have saved it already |
| One ceiling for everybody | One viewer could stop the saving of each colleague with a comment on its way |

**Test.** `nodes_take_no_more_from_a_user_who_has_filled_the_comments_twice_over`. `a_modified_client_cannot_pass_the_total_for_comments` asks for the limit itself, and is still expected to fail.

**Cost.** One request a second from each relay. A user can pass the ceiling by what the user's rate allows in about two seconds.

**A bug that the test found.** A viewer with a backlog of long comments was told "this needs the editor role", for ever. Long edits count only in part towards the window, so a message had more than the 128 KiB that a node would read. It now reads a whole frame.

**Left.** [Bulk](../a-share-for-bulk.md) is still metered by its author alone. That costs time, and no data.
