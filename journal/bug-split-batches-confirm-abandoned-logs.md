# A stopped backend confirmed its own logs behind a gateway that splits batches

**Found by** `benchmarks/provider_faults.py --head`, seed 396980788 ([the trace](bug-workers-fetch-blocks-of-a-stopped-backend.md)), and before that by a review.

**Cause.** The leader checks the highest block of a worker's response by its header, in one batch with an anchor. The gateway sent the header call to the backend that had
served the logs, and the anchor to another. Keeping those blocks from the workers covered only a catch-up, and neither a first backfill, an added source nor a repair.

**Fix.** Before it checks a record, the leader sends one batch of 16 calls for `latest` (`head/stopped_forks.py`). A gateway that splits it shows its other backends.
If a lower head is not the parent of the block above it, the hashes of the 1,024 blocks below that head are taken only from the parent hashes of that block.
The sample is repeated after a mismatch, a rollback, 5 minutes, and for blocks above the base that it had.

On real processes, chains with a fork of 20 blocks in their history, and each call routed at random:

| Calls on the stopped backend | Before | After |
|---|---|---|
| 20% | 1 of 15 saved abandoned events | 0 of 15 |
| 50% | 8 of 31 | 0 of 31 |

At 50%, 9 of these chains before and 12 after had not reached block 1,500 when their run ended, after 40 or 70 s. Their events were not compared.

**Rejected.** Reading each header several times costs calls for every record of every provider, and does not tell which of two hashes is right.
Linking upward from each checked block takes over 512 headers each.

**Cost.** Up to 16 calls for each endpoint and sample. About 18 for each lagging head near a checked block, and up to 1,024 headers for a fork. Records wait while an endpoint answers no call for `latest`.

**Limits.** The samples miss a backend with 20% of the calls in 3% of the tries, and always one that gets no calls for `latest`. A rate limit below 8 calls a second makes them fewer.
A response without logs of the fork is left to the checks of gaps.

**Tests.** `test_backfill_saves_no_event_of_a_stopped_backend_behind_split_batches`. `test_stopped_backend_limits.py` shows the limit as an expected failure.
