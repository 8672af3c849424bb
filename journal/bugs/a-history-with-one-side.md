# A history with one side of a fork

**Found by** a reviewing model.

**How it showed.** Of two clones' writes with one time, the history listed one, and which depended on the server.

**Cause.** Both rows were stored, but a query collected writes in a map by priority. Rows of one key and priority were also left in the order they came, so a repeat could be listed twice.

**Fix.** Rows are ordered and told apart by all that they hold.

**Test.** `both_sides_of_a_fork_are_listed_alike_in_whatever_order_they_came`.
