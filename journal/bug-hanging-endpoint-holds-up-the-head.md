# A hanging endpoint held up the head beside a healthy one

**Found by** an independent tester (a model), in two forms. The two timeouts of a call take 21 s.

| Trigger | Cause | Fix | Before | After |
|---|---|---|---|---|
| A failover or an `apply` | The follower waits for the first poll of every endpoint | None | 21 to 24 s | The same |
| The hang starts during a catch-up | The step held the follower's lock, and the leader then resigned as cut off | A read fails after 5 s without a response, if another endpoint is healthy (`head/hang_detection.py`) | 31 to 57 s | 6 to 25 s |

**Undone: ending the wait for a first poll after 5 s** (79fc3ed). A new term then took 6 to 8 s. But another tester (a model) had the right endpoint answer after 3 to 5 s, beside a node that had stopped
on an abandoned tip. That tip was served for up to 18 s on 4 of 6 chains. Until its timeouts end, a hanging endpoint looks like that slow one.

**Cost.** A step is repeated on another endpoint if its own is silent for 5 s, also because of a rate limit.

**Open.** The follower moves on after 5 s. Blocks that it then hands to the workers can take another 20 s, during which calls still go to the hanging endpoint. Which of them they wait for was not traced.

**Tests.** `test_endpoint_that_hangs_during_a_catch_up_leaves_it_to_the_other`, `test_new_leader_confirms_no_stopped_endpoint_before_a_slow_one_has_answered`.
`test_hanging_endpoint_delays_a_new_term_by_at_most_a_block[False]` is an expected failure.

**Later.** [The new fork choice](fork-choice.md) has replaced these rules, and a new leader waits only until the chain grows.
