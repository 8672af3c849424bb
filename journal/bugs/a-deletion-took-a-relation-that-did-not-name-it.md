# A deletion took a relation that did not name it

**Found by** a model tester. Deleting one bulkhead removed a pump's clearance from another, and deleting a valve removed `C.length = A.length` between its pipes. Nobody was told, and a release passed.

**Cause.** Any removal of the shared formula was taken for a removal of the bound whose id it had. An equation's check named all that its constraint did, so it went with those shapes too.

**Fix.** Only a request that names an id removes a relation, and a check names only what was typed: [a relation has an identity](../a-relation-has-an-identity.md). An equation whose constraint goes with a shape is enforced again in the same edit.

**Test.** `deleting_one_bulkhead_leaves_the_clearance_from_another`, `an_equation_outlasts_a_shape_that_only_its_constraint_names`, and the seeded `none_goes_or_comes_back_unasked_each_bound_pushes_and_servers_come_to_rest`.
