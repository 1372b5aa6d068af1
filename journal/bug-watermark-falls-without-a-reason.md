# The watermark fell without a stated reason

Two runs of the promise checker reported a finalized block that fell while `last_error` and `stall_reason` were null.

| Run | Fall | Cause |
|---|---|---|
| Seed 71101, also at 311ec84 | 20,732 to null | A segment with creation events was lost on all replicas after one of its sources was removed. Its repair held the watermark back |
| Seed 71102 | 13,848 to 2 | A second endpoint dropped logs. That its blocks became suspect is inferred, not traced |

No row was wrong. `last_error` was read from the rollbacks, and these falls are none.

## Options

1. A reason in each operation that can lower the watermark. There are five (`SetSuspectRanges`, `MarkWrongBlocks`, an undecided block
   under `required_assurance`, a reorg that loses a prefix, an activation), and the next one would be forgotten as these were.
2. The fold compares the watermark before and after each entry. Only the frequent mutations that can't lower it are exempt.

The second is built (`metastore/watermark_falls.py`). The time comes from the `LinkEntry` that ends each entry, which costs 9 bytes. The same check
raises the feed's epoch, which an undecided block had not done.

The checker had excused falls during a planted log fault. That exception is gone.
