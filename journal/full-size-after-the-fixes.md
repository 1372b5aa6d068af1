# The full size after the bug fixes

## The questions

One machine cannot answer these. Each needs the 300 workers or the 188 API processes of [the earlier runs](where-the-time-goes.md#with-the-recheck), so the cluster again has 50 machines of 8 cores.

1. 188 API processes beside 50 chains once took etcd down, and [the fix](bug-followers-overload-etcd.md) was shown only with 48 followers of a throttled etcd. Does etcd hold now? Do lookups on that store time out, where they should be refused?
2. The machine that **leads** the backfill of 2 billion events loses its power at the peak. Is the result exact, compared whole, and what does the loss cost?
3. Is that backfill still exact, and as fast as before (81 to 105 s)?
