# An unreachable draining node was taken for empty

**Found by** an independent tester (a model), by reading. If all holders of a segment were draining, as in a move to new machines, their restart made it "missing".

**Cause.** `drain` is also how an operator gives up a dead disk, and a read could not tell the two uses apart.

**Fix.** A running node acknowledges its drain when it next registers. Such a node is awaited for as long as a placement names it. Repeating `drain` on a dead node gives it up.

**Cost.** One optional field in a node's registration.

**Test.** `test_node_that_fails_during_its_drain_is_awaited_until_the_drain_is_repeated`.
