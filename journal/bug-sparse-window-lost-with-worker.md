# A nearly empty chain saved nothing if its worker died every 400 calls

**Found by** an independent tester (a model).

**Cause.** Up to 320 empty ranges waited for their shared checks before the first was proven.

**Fix.** A window has 128 ranges. For 1,000 empty ranges:

| Window | Most calls between two proven ranges | All calls |
|---|---|---|
| 320 | 421 | 2,191 |
| 192 | 292 | 2,283 |
| 128 | 227 | 2,379 |

**Cost.** 9% more calls there. A worker that dies more often than every 227 calls still saves little.

**Test.** `test_sparse_task_proves_a_range_between_faults`, with an expected failure for faults 5 s apart.
