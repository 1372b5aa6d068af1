# A hanging endpoint held up the head beside a healthy one

**Found by** an independent tester (a model), in two forms. The two timeouts of a call take 21 s.

| Trigger | Cause | Fix | Before | After |
|---|---|---|---|---|
| A failover or an `apply` | The follower waited for the first poll of every endpoint | An endpoint that has shown no head 5 s after another one counts as failed. An empty store still waits | 21 to 24 s | 6 to 8 s |
| The hang starts during a catch-up | The step held the follower's lock, and the leader then resigned as cut off | A read fails after 5 s without a response, if another endpoint is healthy (`head/hang_detection.py`) | 31 to 57 s | 6 to 25 s |

Both only treat a hang like an HTTP error, so they accept nothing that an error would not.

**Cost.** A step is repeated on another endpoint if its own is silent for 5 s, also because of a rate limit.

**Open.** The follower moves on after 5 s. Blocks that it then hands to the workers can take another 20 s, during which calls still go to the hanging endpoint. Which of them they wait for was not traced.

**Tests.** `test_new_leader_does_not_wait_for_the_timeouts_of_a_hanging_endpoint`, `test_endpoint_that_hangs_during_a_catch_up_leaves_it_to_the_other`.
