# Faults that begin after many right answers

A gap used to need two answers and a header once the endpoint had given 128 right answers, and a sparse response's tail needed
nothing more. That is sound against a fault that has always been there. A load balancer can gain a bad backend at any time.

`is_exact_after_fault` in `tests/ingest/test_sudden_faults.py` starts a fault after 1,000 right answers, and then fetches 20 ranges
with 0.3 or 3 logs each. The fault's boundary lies between two close logs, the worst place.

| Runs of 100 that lost logs before, by the fault's share of the calls | 2% | 10% | 40% |
|---|---|---|---|
| Lag, with split batches | 0 | 8 | 37 |
| `[]` | 0 | 4 | 31 |
| Pruning | 0 | 6 | 34 |
| Logs that trail the headers | 0 | 13 | 58 |

With the rule below, none of the same 1,200 runs loses a log.

## The rule

A fault on a share p of the calls makes k votes wrong and lets n checks pass with a probability of p^k (1 - p)^n. Its maximum over
p is 1e-3 for (k, n) = (5, 5), (3, 10) and (2, 22), whatever the endpoint did before. Only checks between the first vote and the
last count, so a fault that ends is covered too. Votes cost per gap, and checks can be shared. So a single gap takes (5, 5), and a
*window* of up to 128 ranges takes first votes, 22 checks, then second votes.

There are two kinds of checks, since lag hides high blocks and pruning low ones. A log in the vote's own response replaces the kind
on its side. The upper check is a log near the finalized block where the probe has found one: a node that is syncing has headers
before logs, and a header check lost everything above its last log.

With two votes, a rare fault can still lose one of a window's many ranges before it shows: about 1% at p = 4% with one task, by
calculation. So the leader remembers the windows, and repairs them at the endpoint's first omission.

## Cost

Calls for each range under a range cap, on a chain with no other logs. One task of 600 ranges:

| Logs in a range | 0.1 | 1 | 2 | 4 | 6 | 8 | 16 |
|---|---|---|---|---|---|---|---|
| Before (6c52695) | 2.05 | 1.56 | 1.34 | 1.13 | 1.10 | 1.08 | 1.08 |
| After | 2.54 | 2.52 | 2.51 | 2.54 | 1.89 | 1.27 | 1.10 |

All calls over the floor, end to end, seed 7, before and after this change alone (89a719a):

| 2,000-block cap | Sparse | Mostly empty | The same with active contracts |
|---|---|---|---|
| 1.103, 1.105 | 1.253, 1.256 | 1.84, 2.51 | 1.30, 1.41 |

That is a real trade-off, and correctness won. The bound in `test_witnesses.py` rose from 2.5 to 2.7 calls a range with it.

## Options that were rejected, by calculation

- **Only going back.** It costs no calls, but with p = 40% a reader gets the wrong answer about 4 times in 10 before the repair.
- **A rollback instead of a repair.** One `[]` would lower the watermark and refetch the dense blocks above too.
- **Holding each commit until other tasks' answers have passed.** Lag shows only above the gap, so the highest task still pays, and a
  short fault ends before the evidence comes.
- **Three votes in windows.** 3.3 calls a range, for a risk that the repair covers.
- **Requests from log to log inside a window.** About 2.0 calls at 3 logs a range, and no gain on empty ranges.

## The head

An empty answer by hash was repeated once. Backends that ignore `blockHash`, or have not indexed the block, give it twice. The second
call now asks for the block's unfiltered logs or its receipts, which carry the block's hash: as many calls, more bytes, and no
dependence on chance.

## What failed

| First version | Found by | Now |
|---|---|---|
| Every vote had a margin beyond the task's end. A provider that answered `[]` for ranges with unfinalized blocks passed all checks | The campaign | Only the first two votes have one |
| Stray logs of the last block bridged the cut of a new hidden cap | The campaign | A few logs there, or after a long gap, end no span |
| Right answers were refused for their size, so only the wrong `[]` voted | A fuzzer | Such a refusal voids the votes |
| A known log in a block over the result cap could never pass its check, which stalled a faultless provider | A fuzzer | That refusal passes, and a log that keeps drawing errors is replaced |
| The probe waited for a log near the head, so a hanging range there held up all others | `test_crash_recovery.py` | It gives up after the hedge delay |
| A single gap opened a window, or took a window's checks: up to 46 calls | Call traces | A window opens at the second gap within 8 ranges |
| Logs that trail a new header counted as an omission, which would raise every later gap's cost | A review | Only the head's client remembers it |
| Repeats of a response that a new hidden cap had cut were votes for the blocks beyond the cut | The campaign | A response with 16 logs or more is never a vote |
| Stray logs of the first and the last block spanned the omitted blocks between them | The campaign | They end no span, and requests reach one block past the logs that they join |
| That extra block could push the frontier out of the request, for good | The campaign | It comes out of the overlap |
| A reorg below finality removed the upper check's log, so an honest provider counted as omitting | The promise checker | Its block's hash is compared first |

The campaign is `benchmarks/provider_faults.py`. On 6c52695, 8 of 100 runs were wrong. A clean campaign is weak evidence: after
800 runs in a row without a wrong result, 2 of the next 450 were wrong (5514023).
