# Status after every drain

**Found by** a model tester. After each machine had been drained and resumed, `loft status` with the first cluster file said "0 of 6 nodes are well", and exited with 4.

**Cause.** It asked for the roster only if a node's status named a newer one. A later server answered at every address, and such an answer counts as an error.

**Fix.** That answer also has it ask for the roster.

**Cost.** One more request, where another node answers.

**Test.** `status_follows_the_servers_when_a_later_one_answers_at_each_address_of_its_file`.
