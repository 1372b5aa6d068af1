# A log that had lost its topics was dropped as a stray one

**Found by** an independent tester (a model), with a mock. We know no provider that does it.

**Symptom.** `eth_getLogs` returned the logs of three blocks with `null` or `[]` as their topics. The chain went live without those events.

**Cause.** Such a log is valid, since `LOG0` has no topics. It failed the query's filter, and was dropped like any unrequested log.

**Fix.** If its address matches, its block is left out of all ranges and compared with its receipts.

**Rejected.** Failing the call. That would stall a node that ignores the topic condition, as soon as a declared contract emits `LOG0`.

**Cost.** For each such block, its header, its logs by hash and its receipts, and the range's query is repeated in parts.
Without any receipts, the block stalls the chain unless its bloom excludes the filter.

**Two faults of the first fix**, found by another independent tester (a model):

- It treated the block as possibly truncated. Without `eth_getBlockReceipts`, narrower queries came before the transactions' receipts,
  found no cap, and accepted the block without the damaged log if it had an intact one too. Now only receipts decide.
- A regression: a stray `LOG0` alone in its block stalled an endpoint without receipts. Now a bloom that excludes the filter
  proves it stray, as it proves an empty response. The remaining stall's reason names the missing topics.

**The rest of that regression.** Without receipts, a stray `LOG0` beside a matching log still stalled the chain. With one in every 4th block and
50 calls a second, the tester saw 270 of 3,000 blocks after 25 s, against 5 s for all.

We had thought that only receipts tell the two kinds apart. A second query does too: the same range and addresses, with a topic that no event has.
A node whose `LOG0` passes any topic condition returns it again. One that has matched a log and then lost its topics does not. That holds only
if the node filters by topics at all, so the query must also leave out a known log with topics.
The cost is one or two calls for each response with such a log.

**That proof lost events**, as an independent tester (a model) showed: 40 of 10,004, behind a node whose log index had lost the topics, and whose logs without topics
pass every condition. We had left that case to the audit, which found it in none of 3 runs. Such a block now also needs a bloom that excludes the filter, or receipts with no further matching log.
That costs a header for each block with a stray log, and receipts if its bloom matches. Without any receipts, it passes if it has a matching log or no bloom,
since a damaged log there can't be told from a `LOG0`. A block whose header is pruned stalls.

**Remains.** An endpoint that ignores topic conditions answers alike for both kinds, so its blocks need receipts. So does a block with a matching bloom
and only a stray log.

**Test.** `tests/ingest/test_missing_topics.py`.
