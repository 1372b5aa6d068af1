# Blocks below a log are complete only together with it

**Problem.** An endpoint can end every range at a shard boundary, without an error. The lost blocks then look like a gap, a little wider than the range cap, so no query can bridge it.
All confirmations of the gap started at the last known log, and were cut alike. The only defence was one probe from inside the gap, which the proof did not require: it took any answer,
and sparse filters skipped it. See [the bug](bug-shard-boundary-loses-logs.md).

**Rule.** Only a later log in the same response shows that it was not cut. `RangeProof` therefore records the blocks that nothing but the ends of responses have confirmed, and the stream gets
only `first_incomplete_block`. Those blocks wait until the next log is known. If one query can hold both, an *anchor query* must return that log. A cut response lacks it, and so does the `[]`
of a backend that lags, so no number of repetitions or checks is involved. A log that turns up in them moves the frontier back. At the end of a task, look-ahead queries search one range cap further.

**Model.** `tests/ingest/test_gap_anchors.py` drives the bare cursor: 3,000 blocks, a range cap of 500, one boundary, no admission and no sentinel events. Runs that lost logs unnoticed:

| Blocks per log | Boundary | Lagging share | 0.2.0, of 100 | Now, of 400 other seeds |
|---|---|---|---|---|
| 13 | Anywhere | 0, 5% | 0, 3 | 0, 0 |
| 40 | Anywhere | 0, 5% | 3, 3 | 0, 0 |
| 150 | Anywhere | 0, 5% | 45, 19 | 19, 11 |
| 600 | Anywhere | 0, 5% | 20, 18 | 63, 54 |
| 13, 40, 150 | In a task's last 100 blocks | 5% | 24, 34, 10 | 0, 0, 4 |

**What is left.** A log behind the boundary that no other log follows within a range cap. Only a query that starts between the boundary and that log returns it, and both are unknown, so
that takes a call for each block. In the real system, sentinel events make a sparse filter dense, admission tests other contracts' logs, and the recheck has other starts.

**Options.**

| Option | Result |
|---|---|
| Keep the frontier below the unanchored blocks | Not built. The next log is known only after the blocks before it are *confirmed*, since a lagging `[]` hides it. That needs the frontier to pass them |
| Require several answers to the probe | Not built. It fixes the lagging backend, but without any lag the model lost logs in 45 of 100 sparse runs, and in 38 and 66 of 100 with the boundary near a task's end |
| Confirm long gaps in a second tiling, shifted by half a range | Built and removed: 16 of 100 losses at 600 blocks per log, against 13 without, and 4 against 3 at 150. The shorter first query also shortened the probe |
| A look-ahead of ten mean log distances | Lost 1 of 100 at 40 blocks per log. Under a range cap it now has the full width |
| An anchor query after each long gap | 1,641 calls for 600 ranges with 150 logs, against 1,497. A test allows 1,620 |
| The gap's last confirmation ends at the log and has the full width, so it is the anchor | Chosen: 1,582 calls, 5.7% more than 0.2.0. With sentinel events 685 against 684 |

Dense filters have no such gaps, and the same 7.1 and 7.4 calls in the model. The blocks of one range cap below the frontier are saved later than before.
