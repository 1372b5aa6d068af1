# Closing in on the provider's floor

End to end, all calls were 1.22 to 1.40 times the floor and the time 1.26 to 1.66. Every call was logged with its caller, range
and outcome, and grouped by purpose. Figures are single runs on one seed unless stated, at 40 to 100 calls a second, on a busy
machine. The chains are those of docs/performance.md.

## Each change

The first four were timed together, so each one's gain is the change in its own group of calls.

| Change | What the log showed | Gain |
|---|---|---|
| Cancel discovery tasks when a range cap turns up (1a9fd15) | The first task ran under the cap, and each empty range took up to 20 answers from the new endpoint | Range cap: about 180 of 2,442 calls |
| Follow the head only when the backfill is not paced (361f3ab) | Following began once all blocks were leased, sometimes in the second second | Polls: 56 to 15 (sparse), 34 to 14 (decoys) |
| Retest a rate estimate from a short interval soon (2e2343d) | A refused batch of 9 headers was read as an empty bucket. The rate stayed at 27 of 40 calls a second and took 35 s to recover | Sparse: time over calls 1.19 to 1.05. In the rate model, the worst of 18 such cases went from 9% of the limit to 87%. With 10% random refusals it fell from 79% to 71% |
| Tasks six times as long under a rate limit (1a9fd15) | A filter's first range was refused one time in four, and its last was half empty | Dense: 185 filter starts to 90, calls 1.228 to 1.209. Decoys only 1.331 to 1.315, since splits cut the tasks up again |
| Split only while 12% of the rate is unused (1a9fd15), and charge a change of plan per filter (be22c8a) | An empty permit queue was taken for spare rate. Tasks switched to a topic scan for their last three calls | Together: decoys 1.315 to 1.275, sparse 1.352 to 1.331. Dense rose from 1.209 to 1.221 in a run where the limit was found only after 22 s |
| Split a task with many lists only when it is long (a03cdce) | Tasks with 13 lists were halved down to 4 calls a list | 180,000 children: 1.412 to 1.346, with the next change. The time did not improve |
| Average forecast errors over 25 responses, not 10 (cb6f97d) | The plan flipped between pilot and no pilot | Dense 1.213 to 1.207, decoys 1.293 to 1.273, sparse 1.350 to 1.330. The second runs had higher rates, which saves some polls |
| Lists forecast from the sibling that is furthest ahead, without a pilot (cb6f97d) | A pilot's own responses are 82% full, and 7% are refused | Decoys 1.273 to 1.249, 180,000 children 1.346 to 1.287 |

All together on the dense chain, old and new on the same three seeds, at 33 calls a second:

| | Calls | Time |
|---|---|---|
| Before | 1.220, 1.280, 1.237 | 1.235, 1.337, 1.249 |
| After | 1.191, 1.218, 1.208 | 1.210, 1.231, 1.220 |

## Where the rest goes

One dense run, floor 4,088, 4,981 calls:

| Excess | Calls |
|---|---|
| Main filter, 91% full | 345 |
| Pilot filters and tasks without one, 82% full | 125 |
| Logs fetched twice to join proofs (3%) | 120 |
| Head: headers, polls, logs | 160 |
| Refused as too large | 80 |
| First and last responses of tasks, hedges, rate refusals, discovery, probes | 65 |

## What failed

- **A higher fill.** Scaling the logged response sizes by 0.98 to 1.08 showed the present aim within 0.3% of the best on all
  three chains. Only a better forecast helps.
- **Splitting one address list into siblings instead of using a pilot.** Dense: 1.298 with two lists and 1.241 with four, against
  1.207. Sparse: 1.356 and 1.345 against 1.330. Lists of similar weight probably advance in step, so that none is far ahead.
- **No pilot for two lists** is right for one chain and wrong for another, which showed only in the last measurements. Allowing it
  (`Planner._add_pilots`) gives 1.189, 1.202, 1.201 on `full` at scale 0.04, against 1.190, 1.215, 1.239 now; but 1.251 on
  decoys against 1.233. The planner should choose, but it does not measure the siblings' error while a pilot runs. Not built.
- **The short rate period with `Retry-After`.** The learning test at 25 calls a second failed, since each retest costs a pause.
  It applies only without that header.
- **Sampling empty ranges** was considered again and not built. With the header it would still cost two calls a range, and it
  gives up the defence against a random `[]`.
