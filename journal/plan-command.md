# Estimating a backfill from 200 calls

## Problem

`chainfill plan` has 200 calls for a history of up to hundreds of millions of blocks, whose logs come in bursts, and whose children it cannot list.

## Decisions

- **Its own caller.** The indexer's client hedges, and searches for limits in the background, so it cannot promise a number of calls.
- **Caps first, with a topic that no log has.** A refusal of that filter can only be about the request. Any later refusal is then about the results, whatever its text.
- **One random window in each equal part of the history,** sized from its neighbours and never from its own logs. The error comes from the differences of neighbours. A missed
  burst lowers both the sum and that error, so the upper end is three errors away and the lower one 2.2.
- **The floor times a measured overhead,** by the kind of cap. Replaying the planner would need the densities that the sample lacks.

## What failed

- **Extrapolating the known children's events** by the share of creations that was sampled. A few pools have most events: with about a third of the children known, it gave 0.41 of the truth.
  The match share is now raised to the power of that share, so with few known children every log with their events counts. That errs high, by the share of other contracts.
- **A lower end of only the known children's events** was useless: its ends differed 94-fold (median). It is now 0.15 of the unbiased estimate, which Markov's inequality justifies.
- **Two responses with the same round count** were taken for a hidden cap. They were one window that had been widened over empty blocks, and the calls came out 8 times too high.
- Where no error states the result cap, refused windows spent the calls of its search, and the cap was ignored.

## Accuracy

`python -m benchmarks.plan_accuracy --runs 20 --seed 50000 --jobs 4 --head-seconds 15` draws factories, bursts, caps and dialects. The factors were set from the 25 chains of seeds 1000 and 2000,
and not changed afterwards. docs/plan.md has the results. The floors are 500 to 4,000 calls, so the fixed calls weigh more than in a real backfill.

Two of the 20 runs made 8 and 12 times the expected calls at the head, with the follower that has since been replaced. Both had 300 unfinalized blocks. I did not trace them.

**The head, with the block tree.** The formula charged a header for each block, polls and chain ids beside a subscription: by its terms, 1.3 times the 8.8 calls a second that were counted for 0.25 s blocks.
It now has that case and the polls of fast chains. `tests/ingest/test_head_forecast.py` has the 11 measurements, one run each, after the background verification had ended.
