# A restore that revived a removed tie

**Found by** a tester, with `restoring-lost-work-revives-a-removed-tie`. Ann untied A and moved it offline, and Ben deleted it. Her restore brought the tie back, and moved B.

**The cause.** A grave has the ties that its shape had when the deletion was settled. A removal that was settled afterwards did nothing.

**The fix.** At level 7 the record lists where each buried tie lies. A later removal of one, by an edit that deletes nothing, is filed under that shape. New entries get the grave without it, and open ones are issued again.

| option | why not |
|---|---|
| leave out any tie through which the restored value pulls | If Ann had left it, she meant B to follow |
| give pieces their identities, and let readers filter | It changes every piece's stored form, and the inbox's pages |

**The test.** `a_tie_that_was_removed_does_not_come_back_with_its_shape_in_any_order_of_arrival`.

**Cost.** One short row for each tie in a grave. A running client may hear of such an entry twice, the second time with the right `restore`.

**What stays.** Open entries are found by their lost writes, or as the remover's own. One for nothing but a third person's lost tie keeps the old grave if the removal comes after it. Its restore writes no value, and ties from a grave never move a shape by themselves.
