# Provider faults of a few blocks left events missing for good

**Found by** reviews of the manual, which listed them as "not detected". `tests/ingest/test_undetected_faults.py` has six: a block that every log
query omits, three kinds of silent pruning on a sparse chain, a system log that is served only by hash, and two empty responses for one range.

**Cause.** The audit reads samples, and nothing ever looked at the other blocks again.

## No check before the watermark is affordable

Take an honest provider, and one that differs only in one block B: it omits B's log from every range query. Their answers to all calls that
don't name B are equal, so a client that has not read B's header, receipts or logs by hash can't tell them apart. B may be any block, so
reading k of N blocks finds it with a probability of k/N. Gaps in log indexes don't help: they restart in each block. Neither do nonces, since a sender's
other transactions need not have logs. A second endpoint helps only if there is one.

The `full` profile's chain then needs 40 million headers, and as many receipts, since most of its blooms match. Its 2 billion logs take 200,000 full
responses, so that is 400 times the backfill's calls: 9 days at 100 calls a second. A system log is in no header, so it needs a third call.
The same count holds for a quiet contract that is pruned alone, since only its own few blocks differ.

For the empty responses, take an honest provider on a chain without a log in the range R, and a faulty one on a chain with one there, in block B. Let the client accept R
from the first after k range queries that include B. The second answers those k without the log, and all others rightly. Both then give the same logs in every
response that the client sees, so it accepts R from the second too. That holds for every k: a higher one costs a call for each sparse range, and only moves the limit.
Only B's header or receipts differ in a way that the client can check, so it needs one call for each block: 20,000 for the test's 200 ranges, which take about 400 queries.

If all routes of the only endpoint omit a log, its answers are those of an honest node on a chain without that log, and no number of calls helps.

Each open case is such a pair. In all of them the state root changes in every block or in none, and old state is unavailable.

| Faulty provider | Honest provider with equal answers | Only these calls differ | Calls to be sure, at 40 million blocks |
|---|---|---|---|
| Pruned through B, the only block with a log below the first served one | A chain whose first log is that one. Its sender's earlier transactions, if any, had no logs | B's header | A header for each block below the first served log: up to 40 million |
| Has pruned one contract, whose only log is alone in B | A chain with an empty B | B's header | A header for each block without a served log |
| Serves B's system log only by hash | The same chain without that log, which is in no bloom, receipt or transaction list | `eth_getLogs` with B's hash | 80 million: each block's header for its hash, and that query |

| Attempt in the audit, before the first save | Result |
|---|---|
| Don't take a nonce of 0 as proof that no earlier log exists | Finds that case. The honest chain with the same served log takes 20,059 calls instead of 51 |
| No limit of 65,536 headers below the first served log | Finds that case. The honest chain takes 120,058 calls, one for each block below its first log |

Both make an honest start as slow as the history is long, and find only two of the six, so neither was kept.
Before the watermark, the six tests find their fault in 0 of 20 runs each (the one with 200,000 blocks in 0 of 3). They stay expected failures.

## Fix: the block check

The leader reads every finalized block from every endpoint behind the backfill, and compares it with the stored rows. A missing log is diagnosed
and repaired like an audit's finding. A bloom without logs and receipts counts as pruning. So these events are missing until the check arrives, no longer for good.
It compares with the store, not with a second query, so it also finds faults that have ended.

- The position is in the endpoint's ledger. It passes to the next leader, and is rolled back with the other findings if the endpoint was on another network.
- A node may prune after the backfill, and then a bloom that matches by chance would stall a right store. So the bloom must have few bits, and
  the endpoint must still serve the source's oldest stored event with its receipt.
- The first version took any such block for pruning. An independent tester (a model) stalled an honest chain with one failed transaction that had bloom
  bits and no receipt. Now only blocks below the source's first event count, and three of them if other contracts have older logs. That loses
  the pruning of some of a source's contracts. An honest chain still stalls if such a transaction precedes all its logs, which no call tells from pruning.
- A first version counted a log twice if its receipt had another transaction hash, and repaired the chain again for each such block. See
  [bug-false-omissions-of-irregular-logs.md](bug-false-omissions-of-irregular-logs.md). The check now also stops after three blocks that no repair changes.
- Repairing only the block that lacks a log was considered. An endpoint with one hole probably has others, so all that it served is fetched again, as before.

**Cost.** 2 or 3 calls for each block and endpoint. A fast default would spend a user's quota, and stall an honest chain, so after 50,000 calls it is 2 a second.
At that rate the `full` profile's chain is never finished; at 1,000 a second it takes 33 hours (calculated). One hole that only receipts fill takes
the watermark down until the endpoint's whole history has been read block by block, or another endpoint has served it.

**Tests.** `tests/end_to_end/test_block_check.py`, `tests/coordinator/test_check_rate.py`, and `benchmarks/provider_faults.py --rare`.
