# Queries that waited for timestamps exhausted the leader's memory

**Found by** an independent tester (a model). Where logs lacked `blockTimestamp`, eight paging clients took the leader to 2.7 GiB on a chain of
31,000 events, and it resigned with a blocked event loop. f1caf36 used 146 MiB.

**Cause.** The fix that ties a header to the stored rows' hash reads a footer and row groups for each batch of 16 headers. Only each request
bounded its batches, so 64 requests could run 4,096 such reads at once.

**Fix.** All requests share 8 reads. Each request queues at most 8, so a small one does not wait behind every batch of a large one.
The tester's case peaks at 188 MiB.

**Cost.** With a slow object store, those 8 reads can limit the rate of headers. That was not measured.

**Test.** `test_timestamp_memory.py`: 171 MiB, and 3,815 MiB without the fix.
