# A history that was forgotten too soon

**Found by** the model tester `last`.

**How it showed.** A server had tidied by a date that was years ahead. With its date right again, it answered "no change is remembered" for good, while its peers had it all and `loft status` said that all was well.

**Cause.** What is forgotten counts as held, so that it is not copied again. Nothing took that back.

**Fix.** A server whose remains are newer than the retention asks its peers for their offers. The newest that fit its budget count as missing, so answers say `INCOMPLETE`, it has not caught up,
and the usual mending copies them. Remains whose items are all back are removed. What it has had no room for since its start is never asked for, so unequal budgets cannot make a loop.

**Rejected.** Counting all such remains as missing until every peer has answered: a cluster that was restored without a history would be "not caught up" after each restart for 400 days.
So while no peer with the rows is in reach, an answer says only up to when edits are forgotten.

**Tests.** `what_a_wrong_date_made_it_forget_…`, `a_smaller_history_gets_back_…` and `a_server_that_forgot_by_a_wrong_date_…`.

**Cost.** Such a server makes one small request of each peer every 30 s. An offer has two more fields.
