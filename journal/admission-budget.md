# One budget for admission

## The problem

A backfill may spend 200 fixed calls, and admission took 400 to 740 on honest bursty chains. A trace of every call by its caller, in virtual time, showed why:

- The end of each burst looks like a hole in the log index, and cost 60 to 190 headers. That is proportional to the history, not fixed.
- All tasks that started together tested the same shape, 19 repetitions included.
- A wide test with the "rare" events of a 20-log window overflowed the result cap, and was then sent up to five times.
- The windows were sized by the density at the head, which was 20 times that of the history.

## The design

- `CheckBudget` holds a credit for each endpoint: 32 at first, and 0.01 for each call of a range query. Samples and gap tests are charged by method weight.
  A gap is tested while the credit is positive, so the first one always is. Samples go on down to -256. An endpoint that has omitted a log has no budget.
- A task asks for a *claim* in a report, and reads the answer from the limits of a permit for no calls. So the pool has no new kind of request, and a lost
  holder costs 10 s. The waiting tasks mostly find their shape admitted.
- A filter with many logs is its own witness: three narrow queries of it are compared with its response. A refusal for size ends a test.
- With factories, the first list is tested at the endpoint's full length. Wide ranges get at most 64 addresses.
- The [gap search](admission-gap-search.md) no longer samples a history of over 2,048 blocks. A [review](review-of-backfill-tests.md) has since restored up to 48 of its headers.

## Numbers

Admission's calls in rows of `benchmarks/provider_floor.py`, scaled to floors of 900 to 1,300 calls, in virtual time at 50 calls a second with four workers and seed 1.
They include 8 to 16 samples of the progress estimate. One run each.

| Step | `results-1000` | `children-180000` | `blocks-2000` |
|---|---|---|---|
| Before | 639 | 739 | 402 |
| Budget, claim, own witnesses, a gap search of 48 calls | 292 | 354 | 177 |
| Median density, full list at once, no gap search | 175 | 275 | 169 |

The scenario `honest/plain` went from 284 to 68. The aim of 120 on bursty chains is missed. Of the 175, the first gap takes 66, the probe 42, the list 22 and the widths 30.
Each of these is the only defence in some row of the scenario table.

## What was not done

- **Quiet chains** still take thousands of headers (`honest/sparse_chain`: 2,186 calls). A chain with one log, and one with two of which the first is pruned, differ in one header.
  `pruning/first_of_two_logs` has to be refused, so the budget does not apply to them.
- **Fetching during the probe.** At a latency of 30 ms the probe took 0.37 s and the first shape test 0.32 s, and the slow start 0.3 s in between. A range proof without
  the probe's known logs needs 20 responses for each gap, which a rate-limited backfill cannot afford. So the round trips were cut instead: the profile is read
  beside the first window, the 19 repetitions are concurrent, and the lists are tested beside the width.
- **One unfiltered window in place of a gap's headers.** It cannot see a hole of one contract on a node that renumbers its logs.

## The price

At first a gap without credit was not tested at all, and `pruning/hole_after_bursts_that_have_spent_the_budget` became wrong. Such a gap now gets one unfiltered query,
and 4 to 16 headers, by the median density, if that is empty, which finds a hole of all contracts on a chain with logs in a third of its blocks. On a bursty chain, a hole of only some contracts
is left to the recheck and the block check, which with a root now refuses such a block anywhere, and not only below a source's first event.
Without a root and without its receipts, it equals a run of failed transactions on Ethermint and stays wrong. Before, it was found if the filter had a log in at least 1 of 32 blocks.

## The checks are back

Right answers outrank the 200 fixed calls, so that target is **missed** on purpose. The budget now limits only the random samples, and the cheap test of an unfunded gap is gone.

| Check | Wrong without it | With it | Cost |
|---|---|---|---|
| The headers after every abrupt stop | `pruning/hole_of_one_contract_after_many_bursts`: for good without a root | Refused, with and without a root | Six times the distance between the logs before it, at most 192 |
| 192 headers in the gaps of a long history, at any rate limit | Half of the blocks in the newest third, under a rate limit: 8 of 12 runs | None of 12 seeds | Nothing where half of the blocks have a log |

The test of a bursty chain, with 24 bursts and a log in one of 8 blocks of each, took 185 to 195 calls. It now takes 483 with one task and 1,453 to 1,646 with twelve, beside 48 and 306 range queries.
One task tests fewer gaps, since a range that spans several has only its widest tested.
A gap counts only from 2% of the chain or 10,000 blocks on, which bounds the cost at about 2% of the blocks of a long history, for each filter.
No cheaper test has the same power: only a block's own bloom shows a contract that its logs and its receipts both lack.
