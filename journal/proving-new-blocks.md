# Proving new blocks before they are served

**Problem.** The head read `eth_getLogs`, added what the receipts had, and counted the unverified blocks again later. Receipts that lacked or
altered the same log passed: an independent tester (a model) got 10 of 179 new blocks served wrong. Receipts with `logs: []` passed where no bloom could
object. A block whose query only failed went to the workers at finality, who saved it as empty. The pending recount was one range in the
endpoint's saved state, so every failover fetched it again.

**Design.** The rows of a new block come from receipts that reproduce its root (`ingest/head/block_reader.py`). The level is committed with the
records. Everything else is `fetched` and *due* in the commit log, and the leader compares due blocks with the stored rows, so a failover needs no memory.
A block whose logs the follower has failed to verify stays with the follower, whatever the error was.

## What was tried

| Question | Options | Choice |
|---|---|---|
| `eth_getLogs` beside a proof | Never; on unknown chain ids, and a sample on known ones; always | At first always, one call for each poll; see [below](#leaving-out-the-query). The second was built first (b5b458cd) and saved that call. A tester then lost 4 events behind two stale blooms on chain id 56, and 3 system logs on chain id 97. The previous release had them all |
| A log that only the query has | Keep it unless its transaction has logs in the receipts; unless its transaction has a receipt | The second. The first served a false log of a reverted transaction as proven. On a chain that is known to have logs outside the root the first still applies, since no root covers a system transaction's receipt |
| Who rechecks | The workers; the leader from digests in memory; the leader from the stored rows | The last. Workers fetch by number, which identifies no unfinalized block, and digests are lost in a failover |
| How | All calls again; one range query on each endpoint | The range query. Receipts are read only for the blocks that differ |
| Roots that stop matching for good | Fall back after N mismatches; a setting | `receipts_root = false`. An endpoint that damages every block answers in the same way |
| Receipts that one backend lacks | Fail the step; retry them within it | Retry. With 40% of the calls on a lagging backend, a catch-up took over 60,000 calls without finishing, and then 2,600 to 14,100 (three seeds) |

## What the root does not replace

I expected to delete the timers of the earlier design. They only moved (`waiting_rules.py`, `unproven_blocks.py`, `receipt_pace.py`), since chains without a root and
endpoints without receipts still need them, and no scenario that was exact may become wrong. These pairs of providers answer alike:

| Honest | Faulty | What is done |
|---|---|---|
| No root, no bloom, and the transactions have no logs | The receipts get their logs seconds later | A second read after 2.5 s, which keeps a poll within the 4 s of freshness. A longer delay is repaired by the recheck |
| No receipts, and the last transaction has no log | The index ends inside the block | Wait for a later log, up to 60 s. After three waits that added nothing, only the second read. The first wait of a term remains |
| No root, and a failed transaction never gets a receipt | That transaction is indexed long after later blocks | Served after 60 s, and read again at doubling intervals |
| No bloom, and a system transaction has neither logs nor a receipt | A backend on an abandoned branch answers `[]` and `null` | Served once it is finalized and has waited 30 s, and read again likewise |

## System logs behind an empty response

Three campaign seeds lost system logs in new blocks. I guessed a race with admission's workaround, but the follower starts only after the backfill. The causes were:

| Cause | Fix |
|---|---|
| Until an endpoint had shown a system log, its response was used even if it lacked the receipts' own logs. The blocks were only marked for a recheck, and not even that without a matching log | A response that ends before such a witness is repeated up to 8 times. For the next 256 reads, empty responses are repeated 5 times |
| Each endpoint learned of system logs by itself | They share it, and take it from the stored profile and from a workaround that drops a condition |

One pair stays: an honest endpoint and a block without a matching log, against an endpoint whose first wrong `[]` hides the chain's first system log.
Telling them apart would multiply the calls of every quiet chain, so a sample repairs that block within 20 s.

An endpoint without receipts also won every race against a slower one that had them, and an altered log was served for 12 s. An unverified result now waits 2.5 s for the others.
My first version waited for three round trips of the slowest endpoint, and a hanging one then held the head back by 7 blocks.
The new row showed a second fault: with receipts suspended as too slow, the recheck skipped them too, and passed a block on which two endpoints disagreed.

## Leaving out the query

On a known chain id the query has three purposes. A stale bloom needs it only where the bloom rules out the receipts, so it replaces their call. The numbering is compared once.
That leaves a chain that borrows a known id and has logs outside its root. It gets the query for 32 new blocks, and then a sample every 15 s.
If its first such log comes later, the block is served as proven without it until the sample repairs it; a run with three such logs ended exact after wrong reads.
That is the price of the third call. Agreement so far is no evidence on an unknown chain, since a filter may match a state sync once a week, so there the query stays.

## Both savings are withdrawn

They served wrong blocks that an endpoint could have told from right ones. All 14 such rows of `tests/scenarios/table/late_evidence.py` failed.

- **The query is always sent**, since a chain id is no evidence. That costs the third call of each block again. A query that fails or is slow holds its block back, until an outage has lasted 30 s.
- **An endpoint that may have receipts is awaited** for 30 s, also if they are `null` or it lags, as long as it answers a header call every 6.5 s. Its pace is judged by the same 30 s.

| Option | Why not |
|---|---|
| Serve what two endpoints' queries agree on | Both may have the same upstream, and the late receipts refute it. It is used only where receipts are slower than the chain |
| Wait for ever | An endpoint that has stopped, or whose receipts hang, would stop a healthy one |
| Scale the silence by the endpoint's latency | That of a hanging one is its timeout: the head trailed by 5 blocks, and an endpoint that suddenly took 3 s still counted as down |

## Late and absent receipts

The rule above refused nearly all reads of an honest pair whose second endpoint was always 8 s late, so such an endpoint was then awaited for only 2.5 s. That served a log which the prompt endpoint
began to alter afterwards. The wrong guess was that only receipts can refute it: the late endpoint's `eth_getLogs` can, and was never asked. Two endpoints without receipts were not compared either.

**A block without receipts is served only when every endpoint that answers has the same logs, or fewer and no receipts.** A slow endpoint gets a second read without receipts beside its whole one.
The 2.5 s apply only once that has agreed. Rows of `late_evidence.py`, `log_is_…`, with seed 1:

| The first endpoint has no receipts, and a log is | 311ec84 | With the 2.5 s bound | Now |
|---|---|---|---|
| Altered after 50 s of receipts that are 8 s late | Wrong | Repaired | Exact |
| Altered after 50 s of headers that are 8 s late | Wrong | Wrong | Exact |
| Altered beside receipts that hang | Wrong | Wrong | Refused |
| Omitted, and the other has no receipts either | Exact | Repaired | Exact |
| Altered while the other is down | Wrong | Repaired | Repaired |

The price: beside an endpoint without receipts, one whose *headers* are over 4 s late refuses `latest` again. It has no evidence to compare before then.

**What stays undecidable** is the last row. An honest endpoint without receipts, and one that alters a log's data, which no bloom covers, answer every call alike: one of a chain with that data, the other of a chain without.
While the other endpoint is silent or lacks the block, it does so in both cases too. A finite wait is wrong for a longer outage, and an infinite one lets a stopped node end all reads. `required_assurance = "proven"` selects that.
The first system log is the same pair, if the endpoint fails every query for 30 s.

**A second wrong answer** showed in these rows. The recheck read the altering endpoint, the honest one took over 15 s for its receipts and was left out, and "the version that every answering endpoint serves"
replaced proven logs. Without a proof, one endpoint now removes no stored log while another that has the block is absent. The block is refused until that one answers.

## Cost

`python -m benchmarks.head_cost SCENARIO --seconds 30 --seed 7719`, one run each, side by side on a machine with a load of 30 to 40 on 32 cores:

| Scenario | Calls a second at 311ec84 | Now | Median delay at 311ec84 | Now |
|---|---|---|---|---|
| `medium` | 3.13 | 3.07 | 0.37 s | 0.38 s |
| `fast` | 13.60 | 13.60 | 0.35 s | 0.49 s |
| `fast-quiet` | 8.97 | 8.67 | 0.45 s | 0.46 s |
| `window`, in calls | 6,774 | 7,052 | | |

Neither version kept up with `dense` under that load, so it is not measured. `benchmarks.head_freshness`, one run each with different seeds:

| Latency, block time | Reads refused at 311ec84 | Now |
|---|---|---|
| 1 s, 2 s | 0% | 0% |
| 2 s, 2 s | 31.8% | 1.5% |
| 1 s, 0.25 s | 1.2% | 0% |

Right after a start under a rate limit, 4 calls a second on 2 s blocks refused 142 of 142 reads before and 32 of 139 now. At 10 calls a second on 0.25 s blocks both refused all.
With saturated blooms and a quiet filter the median delay there rose from 15 s to 20 s.
