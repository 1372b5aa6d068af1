# A rate limit that met batches of headers started a search for a batch limit

**Found** while writing a test for [another fix](bug-pending-config-stalls-the-active-one.md). A provider began to allow 30 calls a second during a downtime. The catch-up sent up to 290 calls a second, and in one run its headers took 75 s instead of 20.

**Cause.** A token bucket refuses a batch and accepts a single call, which is how [a batch limit](limit-search.md) looks. During the search, refusals do not count against the rate, while the accepted trials raise it. It rose to 750 calls a second.

**Fix.** A rate limit's error starts no search if a batch of that method, at least as large, was accepted within 30 s. The limiter then shrinks the batches with the rate. `eth_getLogs` and batches of two are searched as before.

| A gap of 1,200 blocks at 30 calls a second, six seeds in virtual time | Before | Now |
|---|---|---|
| Seconds until the watermark is past it | 46 to 57 | 43 to 45 |
| Refused calls | 298 to 908 | 199 to 259 |

**Cost.** A batch limit that begins later, and is worded as a rate limit, is found up to 30 s later.

**Tried.** Batches of two as well. At 2 calls a second, `latest` was then refused in 14 to 17% of the seconds, against 8% in three seeds and 46% in the fourth. No lower rate would end their refusals either.

**Test.** The last one of `tests/rpc/test_limit_probe.py`.
