# Under a configured rate, a backfill starved the head

**Found by** an independent tester (a model), also in 0.2.0. With `max_requests_per_second = 40`, an `apply` that added a long history stopped the head's polls for 45 to over 60 s, in 4 of 6 runs.
`latest` was refused in up to 62 of 90 reads, and `stall_reason` called the provider slow.

**Cause.** A batch of k calls needs k free slots in the window of the last second. The pool ranked only the requests that were ready, so the backfill's single calls took each slot as it became free.

**Fix.** The pool visits the requests by rank. One that waits only for slots reserves that limiter, so no later request takes any. This covers every batch, and other chains of the same account.
Three runs of the script then had 0, 1 and 0 refusals in 90 reads.

**Tests.** `test_batch_does_not_starve_behind_later_single_calls_under_a_configured_rate` and its neighbour in `tests/rpc/test_endpoint_pool.py`.
