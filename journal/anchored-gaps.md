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

## The isolated log, with the recheck

**It stays open for a boundary at any block, and is closed for round ones.** Take a log with no other log, of any contract, within a range cap above it. A provider that hides it differs from an honest one without it
only in the queries that start between the boundary and the log. The log may lie in the boundary's block, so certainty takes a query from each block, or each block's header. With k evenly spaced starts for each range cap,
a log at a random distance of under one cap stays hidden in 1/(2k) of the cases. Two reads give k = 2 at best.

**Wrong guess.** The recheck did not have other starts here. Both reads, and the gap's confirmations, continued from the last log.

Under a range cap the recheck's queries in a gap now start at each multiple of the first powers of 2 and of 10 that span 16 ranges: 8,192 and 10,000 under a cap of 500. Otherwise they start halfway between the first read's,
as far as that takes no further query. This costs up to 2% of the queries of a quiet chain.

Both bare cursors, with 10,000 blocks, a range cap of 500 and one boundary. Runs of 400, on fresh seeds, in which neither read noticed a loss:

| Blocks per log | Boundary | Before | With the new starts | And with [provisional gaps](provisional-gaps.md) |
|---|---|---|---|---|
| 150 | Anywhere | 18 | 19 | 23 |
| 600 | Anywhere | 53 | 47 | 50 |
| 2,000 | Anywhere | 27 | 22 | 24 |
| 600 | 8,192 or 10,000 | 54 | 0 | 0 |

So for a boundary at any block the two changes cancelled out, and provisional gaps were removed later. The whole system in virtual time, without roots or the block check, at 600 blocks per log and with a log placed up to 400 blocks behind the boundary:

| Other contracts | Wrong reads in 24 runs, at 850cc974 | Now |
|---|---|---|
| A log every 3 blocks | 0 | 0 |
| None | 7, of which 2 were repaired later | 5 |

Where other contracts have logs, sentinel events show the boundary. Where none has, admission has no witness either.
