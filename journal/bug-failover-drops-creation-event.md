# A failover dropped the creation event from a repair

**Found by** a review.

**Cause.** A repair that finds an omitted child outside its range also fetches the factory's events of that block. Only the leader's memory held that block.

**Fix.** The saved progress of a command lists these blocks, in one optional field.

That left a second between two saves, and automatic repairs. See [bug-automatic-repair-restarts.md](bug-automatic-repair-restarts.md).

**Test.** `test_next_leader_fetches_the_creation_event_until_it_is_repaired`.
