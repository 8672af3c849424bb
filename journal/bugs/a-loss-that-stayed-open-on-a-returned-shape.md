# A loss that stayed open on a returned shape

**Found by** a tester, with `a-loss-stays-open-on-a-returned-shape`. Cy's value went with a shape, Ann restored the shape, and Cy's next write of it did not close his entry.

**The cause.** Entries were closed by identity, and a returned shape has a new one.

**The fix.** At level 7 a write to a returned shape is also told to the record under its origin, and entries on deleted or returned shapes are filed under both.

**The test.** `a_loss_closes_when_its_loser_writes_the_returned_shape_however_often_that_has_returned`.

**Cost.** A passing row in each cut for each written attribute of a shape that has an origin. It is not stored.
