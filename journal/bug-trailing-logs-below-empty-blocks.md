# Trailing logs below empty blocks were saved as empty (one case is open)

**Found by** reviews of [the check of the log index](bug-trailing-index-without-evidence.md). A catch-up passed an unindexed event below more than 2,048 empty blocks.
At a first start, a task that ended over 2,048 blocks below the head passed one below only 8 empty blocks.

**Cause.** Both searches took the end of their budget for a pass.

**Fix.**

- Above the audited history the search has no limit. It ends at the highest served log, so it reads no header that following the head would not have read.
  Beyond 2,048 blocks it bisects runs of equal state roots, and reports its position as a `stall_reason`.
- If the history audit has seen no log in the last 2,048 blocks, it reads headers from the end down to the last log, and skips runs of equal state roots.
  It then tests the task's filter on that log, which also becomes the check above all gaps. If no route serves it, the endpoint counts as syncing,
  provided that the bloom matches a source or that three blooms are unexplained.

**What failed.**

- An earlier attempt read the headers whenever the recent window was empty, which under a range cap covers few blocks. Now windows cover the 2,048 blocks first.
- Using the unserved log only as the check above all gaps. It blocked gaps far below the end of the index, and would have done so for good if
  only receipts had that log. The next leader also did not know it. A diagnosis has a workaround, and is saved.

**Cost.** None if the chain has a log in its last 2,048 blocks, apart from those windows. Otherwise 2,048 headers for each history audit, or about 35 with
idle state roots. A catch-up of a million idle blocks takes under 2,500 calls with such roots. Without them it takes a header for each block and filter.

**Open.** The history audit still misses an unindexed log below more than 2,048 blocks without logs, if the state roots don't tell. Take an honest chain without logs
above block A, and one with a single log in block B above A, behind a node whose index ends at A. All answers that don't name B are equal, so reading k of the
N headers above A tells them apart with a probability of k/N, in any order. N has no bound but the chain's length: up to 40 million headers, or 4.6 days at 100 calls a second,
before the first event is served. Geometric or random samples don't change that.

**Tests.** `tests/ingest/test_catch_up_limits.py` and `tests/end_to_end/test_trailing_quiet_chain.py`. The expected failure is `test_first_start_awaits_a_log_below_many_empty_blocks[False]`.
