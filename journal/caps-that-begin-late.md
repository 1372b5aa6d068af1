# Hidden caps that begin during a backfill

## The loss

Campaign seed 165375787 lacked 3 to 8% of its events in most runs. A trace in virtual time showed the responses that were wrongly trusted:

| Call | Blocks | Logs | |
|---|---|---|---|
| 196 | 17,379 to 20,678 | 6,584 | Whole |
| 231 to 233 | 30,394 to 38,040 | 1,865 each | Cut in the order of the contracts, and then sorted |

A count was suspect only if it was round, known as a cap, or the endpoint's largest so far. 1,865 was none of these. The second cap, 1,000, was round and lost nothing.

**Wrong guesses.** The bisection blamed changes to hints and to admission's allowance. With the same code, the seed is exact if the caps begin 50 calls earlier, before the first large response.
Earlier versions spent more calls before their first range, which very probably is why they were right; that was not traced there. [bug-cap-that-drops-inner-logs.md](bug-cap-that-drops-inner-logs.md) had listed the gap as open.

## The missing invariant

The range proof already assumes that a fault may begin at any time, so that only checks *between* a gap's confirmations count. The largest count was the one piece of evidence that never expired.

**A response that a cap could have cut is saved only after its endpoint has answered a later request with more logs, or has repeated it.**

The repetition leaves out the last block with logs, so a cap would fill it up with what it had dropped. `CountLedger` keeps the counts, and `CountCheck` runs before each commit.
Most responses are exceeded by a later one of any task of their worker, at no cost, and the repetition of the largest remaining one exceeds the rest. So a commit costs at most about one call, however many responses it has.
Under a rate limit a commit first waits up to 3 s for a larger response.

A cap that has risen or ended passes that test. Its count is far more frequent than the neighbouring ones, so such a count is repeated once, and again whenever its frequency has doubled.
A repetition that shows a new log discards the task's unsaved blocks, and has all blocks of the endpoint fetched again.

| Option | Why not |
|---|---|
| Repeat every response | It doubles the calls of every honest provider |
| Suspect a count at its second occurrence | The first response is saved by then, and a cap that falls may cut only one |
| Hold the responses in the stream until a larger one arrives | Tens of responses in memory for each filter. A record holds them compressed, and is cut anyway |
| Count frequencies within each task | Tried. 48 cut responses, spread over the short tasks of an unthrottled backfill, gave no task more than a few ties. The frequencies are now those of the worker |

## What stays undecidable

A cap that cuts a few responses and then rises or ends is an omission of inner logs by chance. An honest provider whose range has just those logs sends the same responses to every call
that does not read these blocks again. The recheck repairs it (`caps/late_inner_cuts_one_response`). Likewise, the first responses of a cap that later ends may be served until its count has become frequent.

Of many unexceeded responses with one count, three are repeated, since a constant log rate would otherwise double the calls. `chainfill verify` makes no repetitions.

Forty rows traced it: a cap of 45 to 66 logs cuts 1, 2, 3 or 5 responses of about 70, in the order "inner" or "partition", and then rises or ends.

| Indexer | Never wrong | Wrong reads, then repaired | Wrong after 12 s |
|---|---|---|---|
| 311ec84 | 11, of which 5 were stalled | | 29 |
| Now, without the recheck | 30 | | 10 |
| Now, with it | 31 | 9 | |
| Now, beside an honest endpoint | 40 | | |

Six of the ten had one cut response, three had two, and one had three, with 66 logs each. Each run lost logs of blocks that no other call had covered, except wide queries which the range cap had refused.
With those logs removed from the chain, an honest provider answers alike, and any response can be the cut one. So the bound is a second read of each: twice the calls.
In two runs the other cut response overlapped an earlier window of admission. Its witnesses are not kept, since the windows cover a negligible share of a real chain.

## Three other seeds

| Seed | Cause | Test, which fails without the fix |
|---|---|---|
| 93593445 | The recorded run lacked one new block's two logs, at the moment when half of the backends began to trail. A row with that shape shows the path: the follower had seen no system log, so one `[]` passed beside proven receipts. The guess holds: the workaround that drops the addresses has to imply system logs. The recorded run itself did not recur in 15 runs without the fix | `head/address_filters_omit_system_logs_and_a_backend_trails` |
| 118393563 | A scan's first range had no log to compare with a list of addresses | `test_scan_that_omits_logs_is_not_admitted_on_a_range_without_logs` |
| 522245383 | That range was one block, and the other window was dense | `test_scan_that_omits_blocks_is_not_admitted_on_a_range_of_one_block` |

## Sweeps

In virtual time and without the recheck, with one to three caps of 33 to 71 logs among responses of about 70, in four orders, with and without a rate limit and a range cap:

| Family | Seeds | Not exact |
|---|---|---|
| Caps that begin, and stay or fall | 218 | None |
| Caps that begin and rise | 37 | 1 wrong: 63 logs for five responses, and then 69 |
| A late cap on 30% or 60% of the calls | 28 | 2 wrong, 1 repaired, and 2 still fetching again after 60 s |

Those seeds were not kept. [A second sweep](review-of-changed-tests.md#late-caps) traced one run of each family: one was decidable, and is fixed. Seed 165375787 was exact in 5 of 5 runs with real processes.

## Requests that hang

`honest/range_cap_has_an_unknown_text_and_some_requests_hang` missed its 40 s in 8 of 24 seeds. With 15% of the calls hanging, a batch of six hangs 62% of the time, and each hang doubled the hedge delay and halved the range.
A batch with checks, and any request of an endpoint whose hangs are frequent, is now hedged after five latencies without that conclusion: 48 of 48 seeds pass.
Learning the share of hangs in each stream left 1 of 24, since each new stream paid for it again.
