# A failover dropped the creation event from a repair

**Found by** a review.

**Cause.** A repair that finds an omitted child outside its range also fetches the factory's events of that block. Only the leader's memory held that block.

**Fix.** The saved progress of a command lists these blocks, in one optional field.

**Limit.** Progress is saved once a second, and only for `chainfill repair`. A failover within that second, or during an automatic repair, still drops the block.

**Test.** `test_next_leader_fetches_the_creation_event_until_it_is_repaired`.
