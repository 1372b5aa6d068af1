# `event_count` and `child_count` were wrong

Found by an independent tester (a model). A flipped bit in the cached counts gave 1,436 for 1,500 events. After `apply` lowered `end_block`, `child_count` was 99 for 50 children.

**Cause.** The cache file had no checksum, and the count of children had no upper block.

**Fix.** The file starts with a checksum, and is ignored if that differs. Children are counted through `end_block`.

**Cost.** Counts that an earlier release cached are computed once more.

**Tests.** `test_flipped_bit_in_the_cached_counts_never_changes_the_count`, `test_child_count_ends_at_end_block`.
