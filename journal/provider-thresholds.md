# The thresholds and costs of the defences against providers

**Problem.** docs/providers.md had grown to 3,700 words, most of them thresholds that no setting changes, and users could not find the fault model or a stall's remedy in it.
It now has only what a user can act on. This entry keeps the rest, as of release 0.2.0. The constants in `rpc/` and `ingest/` are authoritative.

## Limits that are learned

| Limit | How |
|---|---|
| Block range | From the refusal's text, or by bisection. A wider range is tried now and then |
| Results per response | From the text, for 5 minutes at a time, or from the largest accepted response. Without a cap, at most 40,000 logs |
| Addresses, request body | From the text, by stepping down from 5,600 addresses, or by bisection. A longer filter is split, at the head too |
| Topics | By bisection, from 1,000 |
| Batch size, no batches | From the text, or by bisection |
| Rate | Slow start from 20 calls a second, then the rate accepted between refusals. `Retry-After` pauses the endpoint for all workers |
| Address filter required | Only address lists are used. Head blocks, and sources with `addresses = "*"`, are read from receipts |
| Unrecognized errors | One that a retry cures is treated as a rate limit or as noise |

The text is only a first guess. When a request keeps failing while the smallest one succeeds, chainfill finds by experiment
whether its batch size, range, addresses or topics are the cause, in about 30 calls. It tests that limit again at least every
150 s. An outage or a rate limit fails small requests too, and so lowers no limit.

A suggested range is followed once, and only if it is smaller. A block with more logs than a response holds is read from
its receipts, or by splitting the filter. A response over 64 MiB, after decompression, is dropped, and its range or its batch of receipts split.

`max_requests_per_second` bounds the calls of every second, so 1.9 allows only one. It is also the starting rate. Batches use up to 91% of it. Set it for a limit that is counted per minute or longer:
learning then still uses the whole allowance, but about a fifth of the calls are refused.

## Failures

- An error, an HTML page or a cut body is retried, on another endpoint if there is one.
- A request that takes 1.5 times the endpoint's 97th percentile, and at least a second, is hedged.
  After 1,000 range queries without a rate limit, one that takes five times the mean, and at least 0.25 s, is hedged too.
  For the head, headers, receipts and admission that happens after twice the 90th percentile of its method, and at least 0.1 s, and then about once a second.
- An endpoint with four failures in a row, or a spent quota, gets only a trial request every 1 to 8 seconds. A range that
  hangs while other log queries succeed does not count against it.
- An endpoint whose `Retry-After` exceeds 5 s is left out until then, if another one is healthy. Its admission waits up to 15 s, or longer if no other endpoint has all blocks.
- If the logs and receipts of head blocks take a second (up to 3 s in a catch-up or with high latency), the other endpoints are asked too.
- A node that gets no response for 8 s, while another node does, loses its tasks of that chain until it is answered again.
  If it leads, it resigns, at most once a minute. The same holds if only its calls get HTTP 429, once that has lasted for 8 s and up to three `Retry-After` periods.
  Its `Retry-After` then pauses no other node.
- When no endpoint can serve a range, the watermark stalls and `stall_reason` says why:

```text
no endpoint can serve blocks 7000-7999 (rpc.example.com: HTTP 402, code 402, Payment Required)
```

## Irregular responses

| Irregularity | Treatment |
|---|---|
| `null` for no logs | The same as `[]`, and checked like it |
| `""` or `null` as `data`; hex without `0x`; `null` after the last topic | Read |
| A log without topics, although the query has a topic condition | It is dropped if a query for an unused topic returns it too and no log with topics, and the block's receipts, or else its bloom, show no missing event. Otherwise its block is read from receipts, unless its bloom excludes the filter. Without any receipt method, such a read stalls the chain |
| No `data` key | Read as empty if the event has only indexed parameters |
| Quantities as numbers or decimal strings | Read |
| An unreadable `blockTimestamp` or `logsBloom`; a `blockTimestamp` in milliseconds | Treated as absent |
| An empty `parentHash` | The zero hash, which marks the chain's first block |
| A header's `timestamp` in milliseconds, microseconds or nanoseconds | Converted to seconds |
| A negative or 64-bit `logIndex` or `transactionIndex` | Its low 32 bits are stored, if that keeps the logs distinct and in order |
| Two different logs at one position | If the receipts have both, the later one gets the next free `logIndex` of its transaction. Otherwise the chain stalls with the reason. If their sources were added at different times, both keep the provider's `logIndex`, and a page that ends at them has both, even above its `limit` |
| Logs that never have their header's hash, as on XDC | Stored with their own. At the head, the header must list their transactions, and still be canonical afterwards |
| Logs in a receipt without their block or transaction | Taken from the receipt |
| Any other malformed log | Left out if its address, first topic or block shows that no source needs it. Otherwise the call fails, and `stall_reason` names the log unless another endpoint serves it. One that only a child could match is checked once the children are known |

## Slow providers

A read of unfinalized blocks needs a head that was polled and indexed within 4 s, which takes two to four round trips. With 2 s blocks on a busy 32-core AMD EPYC
virtual machine, no `to_block=latest` read was refused at a latency of 1 s, 9 to 31% at 2 s and 95% at 2.5 s (`python -m benchmarks.head_freshness --latency-ms 1000 --block-time 2`).
On a fast chain each block waits for all before it, so a latency tail counts almost in full. Finalized ranges stay readable.
A limit of 4 calls a second is enough to follow 2 s blocks, but first reaching the head then takes about 50 s, during which the status is `stalled` at times.

## The range proof

A response proves the blocks between its first log and its last, and each request starts at the last log of the one before.
A response whose count may be a hidden cap proves nothing until a narrower one agrees. Since a cap may begin at any time, any other response of 16 logs or more is saved only
once a later one has had more logs, or it has been repeated. A cap that cuts a few responses and then rises or ends, or that few calls meet, is left to the recheck. A gap that no response spans needs agreeing responses, and *checks*
between them: requests for a known log below the gap, and for a known log or a header above it. A random fault gets past both in at most 1 of 1,000 gaps.
Under a range cap, a sparse filter is widened with events of other contracts, whose logs prove the range and are then dropped.

## Admission

A *witness* is a log that is known to exist: from receipts that are verified against their header, from a request by block hash, or from a wider filter.

| When | Test |
|---|---|
| Before an endpoint's first range | Five windows from the oldest needed block on, and a block of each. The task's filter, extended by witnesses, must return them. Headers are read below the first log and where logs are sparse |
| A query has more addresses, topics or blocks than any that has passed | A larger one must return the witnesses of narrow windows. A longer list is sent 19 times, to reach each backend. One task runs the test for all, and one without a result is repeated |
| Every 600th request, and more often for new blocks or after a fault | A random window and block |
| A filter's frequent logs stop abruptly | The next headers, and the receipts of those that may match |
| A catch-up | Windows, headers and receipts in the first and the last ranges of each task |
| No later log shows that the log index has reached a task's end | Up to 2,048 headers at each end of the blocks above the last log, and the receipts of those that may match |

Until an endpoint has omitted a log, its random samples have a budget of 288 calls and 1% of its range queries, by method weight. The other tests have none.

**Missing evidence.** If a block lacks its header, receipts or logs, or they fail its root or its bloom, its neighbours are compared with newer blocks.
If only the older ones have that defect, the endpoint serves nothing below them. A defect that all blocks have, such as no receipts at all, stalls nothing.

**An omitted log** counts once it repeats. The first of these that returns it is used from then on: narrower or split ranges, shorter lists, no address
or topic condition, an address condition, single blocks. If no later block has logs either, single blocks come only after 60 s. An endpoint that needs single blocks, or whose omission verification has found but no query repeats,
serves only what no other healthy endpoint has. Everything that it has served is fetched again, with the watermark below it meanwhile. That starts
above the blocks that are proven, or that another endpoint has rechecked.

A finding is tested again every 10 minutes while ranges are fetched, or every 15 s if it holds the chain up. It expires once it no longer repeats, and single blocks yield to a range workaround once one passes.
Findings are in `limits.audit` of the endpoint's activity. They survive restarts and failovers, and belong to a URL and its headers.
A URL that replaces another on the same host, such as a rotated key, keeps them and is admitted again.

## New blocks

A new block costs its header, and its receipts if its bloom may match a source. Its events come from receipts that reproduce the header's
`receiptsRoot`, and it is saved as `proven`. Receipts that contradict the root are never served: the other endpoints are asked, and without
one the head stalls there with the reason, also after the block is finalized.

A block without receipts waits for [the other endpoints](proving-new-blocks.md#late-and-absent-receipts).
An endpoint that fails is left out for 4 s to 10 minutes, or until it is back at the head if it was down or lagged.

`eth_getLogs` is sent in the same round trip, on every chain. It finds logs outside the root and behind a stale bloom, and gives the block the numbering that the backfill would.
Proven blocks are served without it only once it has been failing for 30 s, and are then rechecked.

| Chain | `eth_getLogs` is sent |
|---|---|
| A chain that has shown no log outside the root | Once for the blocks that arrive together. A response that ends before the receipts' own logs is repeated, and so are that endpoint's empty ones |
| A chain that has | The same, and a block without a matching log is also read without the filter |

Blocks for which no response has vouched are compared with one range query within 20 s, up to 2,000 events at a time. So the first log outside the root can be missing
for that long, if an endpoint answers `[]` for it. On a denser chain it can stay missing until a sample meets one.
If the chain itself changes what its roots commit to, set `receipts_root = false`.

Without a proof a block is saved as `fetched`, and the status's `assurance_warning` says why. Under `required_assurance = "proven"` the head stalls instead.

| Why there is no proof | The block is saved |
|---|---|
| The chain has no usable root | With the logs of its receipts and of `eth_getLogs`. If it has transactions but no log, and no bloom confirms that, after a second read 2.5 s later |
| The same, and a transaction has no receipt, or the bloom shows more logs | Once a later block is complete and 60 s have passed, or an earlier block has kept that defect. If blocks 256 below the head have it too, after the second read |
| The endpoint has receipts of other blocks, but not of this one | Once it has them, or as in the row above |
| The endpoint has no receipts, or those of earlier blocks fail too | Once its unfiltered logs explain its bloom, and its last transaction or a later block has a log, or after 60 s. Once three such waits have added no log, the second read replaces them |
| Receipts have delayed the head for 10 s in a row, as under a low rate limit. With several endpoints, only delays of over 30 s or a growing backlog count | For 30 s to 10 minutes without its receipts, if its last transaction or a later block has a log. Where endpoints differ, the receipts decide |

About 10 s later the leader compares such blocks with a range query on every endpoint, and so it does on a chain with logs outside the root. The commit log
lists the due blocks, so that survives a failover, and `recheck = false` does not affect it. A block that lacks a log is repaired, with the watermark below it meanwhile.
One with a rare defect is also read from its receipts at doubling intervals, until the leader changes.

## What is not detected

Until [verification](../docs/verification.md) reaches their blocks, the events that these faults omit are missing:

- An omission in too few blocks for the samples, or by a backend that gets under about a quarter of the calls.
- Silent pruning of a contract with logs in fewer than about 1 block of 64, if other blocks keep their receipts. Likewise of all logs, on a chain with one in fewer than 1 block of 2,500.
- A log index that ends more than 2,048 blocks both above the last served log and below the head, on a chain without logs in between.

With a sound second endpoint, or `required_assurance = "proven"`, none of them lasts.
A second endpoint also repeats the first 64 ranges of each other one before they are saved, and all ranges of one that omits logs from over 3% of its responses.
A block in which they differ is decided by its receipts.

## Timestamp rules

| Chain | Distance |
|---|---|
| Base | 2 s, later 200 ms |
| OP Mainnet since Bedrock | 2 s |
| Ethereum, Gnosis since their merges | 12 s, 5 s |
| Arbitrum One since Nitro | 0 s: only equal timestamps determine those between |

The rule applies only if block 0 is that network's, and samples check it. If a header contradicts it, the rule is dropped for good, the derived
timestamps are fetched, and consumers get a [rollback](../docs/api.md#changes). `repair` checks every timestamp of its range
in the same way, at one header each. Derived timestamps stay when the option is removed; `verify` compares them with their headers.

## Cost in calls

[Performance](../docs/performance.md#at-the-providers-floor) has the measured totals. On an honest provider the defences cost:

| Defence | Cost |
|---|---|
| Resuming at the last log | 1 to 3% of the logs are fetched twice |
| A response whose count may be a hidden cap | One call, with nearly the same logs. That is about 2% of the responses, and each new largest one. With exactly 50 or 100 logs in every block it is two calls for each response |
| A commit whose largest response no later one has exceeded | One call, with nearly the same logs |
| Admission | 100 to 500 calls for an endpoint, 1% of a long backfill, and 6 to 192 headers wherever the logs of a filter stop abruptly |
| The same, on a sparse chain | Up to 256 old headers, and up to 69 queries for each test of a width. Below the first log, 6 to 12 times the distance between logs, at most 16,384 headers. Above the last one, up to 2,048 |
| The same, on a sparse history of at most 2,048 blocks | Up to one header a block, once. With a rate limit, at most one second of `max_requests_per_second`, or until the first refusal |
| Ranges from single blocks, after an omission | 2 calls a block, or 1 if its bloom excludes the filter |
| A sparse range under a range cap | About 1.3 calls under a cap of 10 blocks where other contracts are active, and up to about 2.4 where none are |
| A catch-up | Up to 128 headers and 12 blocks' receipts for each filter, in the first and the last ranges of each task. Up to 1,024 headers if the endpoint requires an address |
| A single gap | 1 call if it can be bridged, otherwise 10 to 16 |
| A new block | Its header, [its receipts](#new-blocks) if its bloom may match, and one `eth_getLogs` call for each poll. Up to two calls every 15 s for a sample. Without `eth_getBlockReceipts`, a call for each transaction |
| A new block without a proof | Also a header and a range query on each endpoint, at most every 5 s. Without receipts, its unfiltered logs if its bloom may match |
