# A page resumed outside its range

Found by an independent tester (a model). On a large store with two partitions, a stream moved backwards and repeated events, and `/children` listed a child below `from_block`.

**Cause.** A partition's first position was the start of its span, which may lie outside the range. If another partition spent the
page's budget, that position became `resume`. Only a scan with `after` had to make progress.

**Fix.** The first position is clipped to the range, and every page passes the start of its range, in both orders.

**Cost.** A page may read one more row group of each partition.

**Test.** `test_page_that_exhausts_its_budget_resumes_inside_the_range`.
