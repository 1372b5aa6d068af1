# Repeating shard boundaries stalled a backfill

**Found by** following the lead of an independent tester (a model).

**Symptom.** The only endpoint ends every range at the next multiple of 500 or 1,024 blocks. A backfill of 40,000 blocks had not ended after 120 virtual seconds and 35,000 to 49,000 calls.

**Cause.** A search finds one boundary, and each one has the endpoint admitted anew and all of its blocks fetched again. The work grew with the square of their number.

**Fix.** If the distances between three or more boundaries have a common divisor of at least 100, ranges end at each multiple of it. Nothing more is stored. A wrong guess only splits ranges.

| Shard | Before | After |
|---|---|---|
| 500 blocks | Stalled | 36 s, 6,379 calls |
| 1,024 | Stalled | 24 s, 4,934 calls |
| 4,096 | 46 s, 8,556 calls | 18 s, 2,691 calls |

**What remains.** Shards of irregular sizes are still found one at a time.

**Tests.** The rows `recovery/shards_end_every_*`.
