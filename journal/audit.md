# Auditing a provider by a second route

**Problem.** The completeness proof repeats queries, so it only shows random faults. Public bug reports describe faults that repeat
identically: a range that starts below the first block is empty, an address index lacks system logs, a node keeps only some contracts'
logs. Four special probes covered pruning alone.

## Design

Samples are read by routes that share as little as possible with the task's query, and compared by content.

- **A window, not a block.** One unfiltered query returns about 500 logs, and one block's header and receipts take two calls. So windows
  test the filter, and blocks only test `eth_getLogs` as a whole. That explains the uneven table in docs/providers.md.
- **Known logs in a filter of the same shape.** A sparse filter has no log in most samples. The test query keeps its numbers of
  addresses, topics and blocks, but asks for logs that the window has shown. It is 4 times larger than needed, so that a growing
  child list is audited a logarithmic number of times.
- **Diagnosis by experiment.** One feature of the query changes at a time, and a limit is found by bisection.
- **A bloom alone proves nothing.** Reverted transactions set bits on some chains. Pruning takes a missing receipt, or three unexplained
  blooms that are a fifth of the judged ones.

## What the fault campaign found

| Wrong result | Cause | Change |
|---|---|---|
| 6,421 events lost, in 1 of 12 runs of seed 536040639 | Sound backends refused a dense range as too slow, and lagging ones returned `[]`. Such a refusal discarded the empty responses only for a batch's first query | Any refusal for size does, in any query |
| 81 events lost, seed 409465721 | A range was cut at a shard boundary, and an added log of its last block made the response look whole | The log after a gap is not in the bridging query's last block |
| System logs lost, seed 536040666 | An outage during a diagnosis made every range query look faulty, and receipts lack those logs | The original query must still return its other logs. Blocks from receipts are fetched again once ranges work |

The probes had 556 lines and 20 numeric constants. The audit had 1,777 and 39 when it replaced them.
[audit-budget.md](audit-budget.md) tells how its cost was bounded.
