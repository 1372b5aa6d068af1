# Verifying saved blocks in worker tasks

**Problem.** With an honest second endpoint configured, 651 of 460,513 events were still missing two minutes after going live. Only the leader's block check
ever looked at a saved block again, at 70,000 blocks a day. It ran on the leader's event loop, kept its position beside the endpoint's state, and had the block
fetched again by the same queries that had omitted the log.

## What is stored

Levels are block ranges in the commit log, by record kind and source fingerprint, apart from the records.

| Option | Why not |
|---|---|
| A level in each record | A merge would have to take the lowest, and one proven block could not be recorded without rewriting a segment |
| Ranges by fingerprint only | Discovery and events of one source are separate records, which can come from different reads |
| The precondition "the compared records still exist" | Merges start 15 s after the backfill, and would void most running comparisons |

So a comparison names the log entry as of which it read, and the state keeps the last 256 block ranges whose rows changed or vanished. A repair clears only the blocks
that it changes: clearing a whole record would lower the watermark under `required_assurance` after a mere lost object.

## Who rechecks a range

The backfill mixes endpoints within a record, and hedges mix them within a range.

| Option | Calls with two endpoints | Result |
|---|---|---|
| Record who served each response | The floor | Up to an interval for each response, 200,000 on the brief's chain. Overlapping responses have several servers, and old stores have none |
| One pass, waiting for both | Twice the floor | A dead or slow second endpoint stalls it |
| **One pass for each endpoint** | Twice the floor, once on each rate limit | Chosen. A weak endpoint is not awaited for the level, but still reads everything |

The block check is the same thing with another method, so one planner leases both.

### An endpoint that does not answer

- The first endpoint is honest, and the second is down, or reads one block a second.
- The first omits a log from every query, and the second, which is honest, is down or as slow.

Until the second one has read that block, all responses are equal. Waiting for it lets one dead URL stop `rechecked_block`, and under `required_assurance` the watermark, for good. So the level waits about 30 s, and then
`verification_warning` names the endpoint and the block from which the level rests on the others. The endpoint still reads everything once it can. With 150 ms of latency it is awaited: 7 kinds of wrong logs
in history were all repaired before `rechecked_block` reached them (one run each).

## Why the recheck has its own reader

The backfill's reader overlaps its responses and confirms its gaps, since it has nothing to compare with. A recheck knows every stored count, and the comparison is its proof.
It must also give up on a range, which that reader never does. Calls of `eth_getLogs` divided by the floor, on the rows of `benchmarks/assurance.py`:

| Version | `steps` | `false-positives` |
|---|---|---|
| The backfill's reader (its own cost, with its checks) | 1.7 to 1.8 | 2.8 to 3.2 |
| Exact stored counts, other logs as a density per block, a refusal halves all later ranges | 1.93 | 2.04 |
| Other logs per block or per stored log, whichever predicts better; a margin of 2.5 deviations; one refusal halves only its own query | 1.06 | never ended |
| Logs that two filters share count as cost, and each task advances | 1.07 | 1.14 |

- **Wrong guess: a round count is suspect.** Repeating every response with a multiple of 50 logs would read a chain with 50 logs a block one block at a time. A cap can
  hide an omission only if the response has exactly the stored count, so it is enough to stay below the largest count that the endpoint has ever sent.
- **Wrong guess: a response with new logs vouches for its other blocks.** A test with a cap that drops the middle showed responses that had every stored log and some new
  ones, and still lacked others.
- **The run that never ended** had two plans that each looked dearer than the other once it was running, so tasks replaced each other without progress.
- **Refusals of a saved range** made the endpoint unhealthy for good, since only a range query clears that and nothing else sent one. They no longer count,
  and an unhealthy endpoint still gets a task after each backoff.

### Many address lists

`many-children`, with 180,000 children, cost 1.38. **Wrong guess: the cause is each list's last partial response.** Larger tasks alone gave 1.31, since the planner still chose a scan with 28% other logs.
Each row below adds to those above it. The figures are from shorter chains in virtual time, one seed each; the full `many-children` row now takes 1.195.

| Change | 12M events, 10,000 results | 1.2M events, 500 results |
|---|---|---|
| Before | 1.34 | 1.24 |
| Tasks of up to 3M rows; a response's margin counts as cost; an unmeasured scan counts as 10% other logs | 1.32 | 1.14 |
| An unmeasured scan counts like the measured ones. Before, each subset of the sources got a whole task as its trial | 1.33 | 1.15 |
| Topics stay in the filter from five lists on | 1.31 | 1.20 |
| A scan's other logs are estimated from all stored logs, by the better of the two rates. Beside one small list it had been given half of them | 1.33 | 1.17 |
| A refused query keeps 80% of its stored logs. Half of its blocks often had all of them or none | 1.28 | 1.13 |

Lists with topics are not exact either: a child's logs from before its creation come in bursts.

### Two endpoints still cost 2.15

Each reads every range, so each spends 1.07 of the floor on its own rate limit. Half of that is redundant only where one endpoint has served a whole range, and the backfill divides each task's calls
among all endpoints. Tying tasks to endpoints would save it, but a task could then no longer use another endpoint's spare rate. It was built later, and removed: [fetch-counts-as-a-read.md](fetch-counts-as-a-read.md).

### Idle chains

A live chain with nothing to verify searched for tasks twice a second, rebuilt its progress each second, and ran five polling loops. These now wait for an event, or for 2 to 5 s.
In a profile of one chain over 200 s of virtual time, the planner, its progress and those loops fell from 4.1 s to 0.6 s, with the profiler's overhead.

A task holds [20 bytes](recheck-data-path.md) for each stored log, a hash, its block and its position, and no rows. The filters of a plan therefore need no merging.

## Repairs

Fetching the record again costs about 100 calls, and on a faulty endpoint loses other blocks. The task copies the record and replaces only the settled blocks, with no call.
A missed child still has its source fetched again, and the provider may omit the creation once more. So the leader keeps the settled logs, up to 32 MiB, and later tasks use
them for those blocks. Without that, a scenario with altered logs had one block repaired and overwritten three times.

Two versions of a log without a root are undecidable. Take two endpoints that differ in one log's data, in `eth_getLogs` and in receipts alike, on a chain whose headers
have no usable root. Blooms do not cover data, so every answer is the same whichever of the two is the honest one. The first version only reported such a block,
and served the altered log in half of the cases. It is now refused.

Two rules of the first version were wrong:

- **"The root decides" deleted system logs**, to which no root commits, on a chain that was not yet known to have them. A stored log outside the root is now removed only if a second endpoint lacks it.
- **"Block hashes are no content" kept the rows of an abandoned branch**, since both branches of a short fork often have the same transactions. On XDC no log has its header's hash,
  so another hash refutes rows only once some log of the chain has had that of its header.

The block check asks by hash even where the root has proven a block. That is a third call, but it is the only route for system logs on a chain that is not known to have them.
It uses the same reader of receipts as the `receipts` source, but not that source, which moves between endpoints and never gives up on a block.

## The start delay

A restart must not fetch a saved range again, and a provider cannot tell that from a recheck. The longest such check counts served logs until 30 s after `live`,
with a few seconds of polling on top, so 30 s is too short. 45 s leaves room for a loaded machine, and over a minute for a recheck that must end within two minutes.
Only time without backfill work counts. A leader skips the delay if the recheck has begun for every source, or frequent failovers would keep it from ever running.
