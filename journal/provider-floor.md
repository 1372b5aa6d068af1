# Closing in on the provider's floor

End to end, all calls were 1.22 to 1.40 times the floor and the time 1.26 to 1.66. Every call was logged with its caller, range
and outcome, and grouped by purpose. Figures are single runs on one seed unless stated, at 40 to 100 calls a second, on a busy
machine. The chains are those of docs/performance.md.

## With a pilot filter: each change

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

The changes that share a row were separated later, by removing one at a time from commit ff515e6. All calls, at 40 a second:

| Removed | Decoys, two seeds | 180,000 children |
|---|---|---|
| Nothing | 1.232, 1.239 | 1.266 |
| Split only while 12% of the rate is unused | 1.264, 1.248 | |
| Charge a change of plan per filter | 1.237, 1.259 | |
| Split a task with many lists only when it is long | | 1.378 |
| Average forecast errors over 25 responses | 1.238, 1.239 | 1.286 |

All together on the dense chain, old and new on the same three seeds, at 33 calls a second:

| | Calls | Time |
|---|---|---|
| Before | 1.220, 1.280, 1.237 | 1.235, 1.337, 1.249 |
| After | 1.191, 1.218, 1.208 | 1.210, 1.231, 1.220 |

### Where the rest went

One dense run, floor 4,088, 4,981 calls:

| Excess | Calls |
|---|---|
| Main filter, 91% full | 345 |
| Pilot filters and tasks without one, 82% full | 125 |
| Logs fetched twice to join proofs (3%) | 120 |
| Head: headers, polls, logs | 160 |
| Refused as too large | 80 |
| First and last responses of tasks, hedges, rate refusals, discovery, probes | 65 |

### What failed

- **A higher fill.** Scaling the logged response sizes by 0.98 to 1.08 showed the present aim within 0.3% of the best on all
  three chains. Only a better forecast helps.
- **Splitting one address list into siblings instead of using a pilot.** Dense: 1.298 with two lists and 1.241 with four, against
  1.207. Sparse: 1.356 and 1.345 against 1.330. Lists of similar weight probably advance in step, so that none is far ahead.
- **No pilot for two lists** is right for one chain and wrong for another, which showed only in the last measurements. Allowing it
  (`Planner._add_pilots`) gives 1.189, 1.202, 1.201 on `full` at scale 0.04, against 1.190, 1.215, 1.239 now; but 1.251 on
  decoys against 1.233. The planner should choose, but it does not measure the siblings' error while a pilot runs. Siblings have since replaced both.
- **The short rate period with `Retry-After`.** The learning test at 25 calls a second failed, since each retest costs a pause.
  It applies only without that header.
- **Sampling empty ranges** was considered again and not built. With the header it would still cost two calls a range, and it
  gives up the defence against a random `[]`.

## With sibling filters

range-sizing.md has the forecast. Replayed offline it gave 1.08, but its first run end to end gave 1.14: each filter of each task
loses about one call at its two ends, and the first seconds had cut the chain into dozens of short tasks. Most changes below
are therefore to the scheduler.

Each was removed alone from commit b41bb00. Cells are `eth_getLogs`, then all calls, at 40 a second. Runs of one seed differ by
about 0.01, since tasks are split at different moments.

| Removed | What the log showed before | Decoys, two seeds | 180,000 children |
|---|---|---|---|
| Nothing | | 1.115, 1.173; 1.122, 1.178 | 1.126, 1.154 |
| Six filters, not two | | 1.152, 1.214; 1.146, 1.203 | |
| Spans grow 16-fold with each lease, not 2-fold | 14 tasks of 2 to 12 calls before the first long one | 1.126, 1.192; 1.118, 1.198 | |
| Tasks 12 times as long under a rate limit, not 6 | | 1.129, 1.186; 1.122, 1.180 | |
| The head waits while a task has far to go (c99baca) | Once all blocks were leased, any pause made the follower fetch 70 headers | 1.120, 1.221; 1.112, 1.218 | |
| A task with many lists is split only for an empty worker (245051d) | Four parts of one task waited for the same worker's memory | | 1.161, 1.189 |
| A split drops later children from the lists (71db3f5) | 28 lists where 22 would do | | 1.133, 1.160 |
| The first range with one filter (fetch-plans.md) | | | 1.116, 1.142 |
| Everything since ff515e6, the head's changes too | | 1.157, 1.232; 1.167, 1.239 | 1.225, 1.266 |

Two more changes were not measured alone. Workers used to split their own tasks, by a size that was fixed before any rate limit was
known; the scheduler now decides (390629d). And paced calls count as a rate limit (4570431), since in one run the limit was
known only after 30 s.

### Where the rest goes

`eth_getLogs` calls beyond the floor, in percent of it. The floor's own responses end at whole blocks, so the rows add up to a little
more than the total.

| | Decoys, ff515e6 | Decoys, b41bb00 | 180,000 children, ff515e6 | 180,000 children, b41bb00 |
|---|---|---|---|---|
| Responses that are not full | 8.9 | 6.4 | 7.3 | 5.7 |
| First and last response of each filter | 1.2 | 1.7 | 7.0 | 3.5 |
| Refused as too large | 3.1 | 1.1 | 3.6 | 0.7 |
| Hedges and rate refusals | 0.3 | 0.3 | 1.1 | 0.6 |
| Discovery, probes and the head | 1.3 | 1.0 | 1.6 | 1.2 |
| Total | 15.7 | 11.5 | 22.5 | 12.6 |

### What failed

- **Adding a task only while 12% of the rate is unused**, as for splits. With 400 ms of latency 36 tasks ran where 20 fill the rate,
  each with memory for fewer filters. The rule changed nothing: 4,888 data calls against 4,887.
- **Discovery under a range cap, with 400 ms of latency** (`full,infura`). The rate went unused for 15 s. Running discovery tasks side
  by side (b41bb00) left about 12 s: the frontier also waits for low tasks that scan for both timelines, 30 calls one after another.
  They should be split first, not the longest tasks. Not built.
- **Serving the longest task first near the end**, so that all end together, might save 1%. It would hold the watermark back, and
  was not built.

## Providers that no benchmark had

Running every dialect and combinations of caps found larger gaps than any left in the table. The fixes are in rate-learning.md (low
limits), discovery-pass-or-gate.md (decoys under a range cap), fetch-plans.md (more lists than memory) and range-sizing.md (a cap on
bytes).

What is left on short backfills is the head. On the sparse chain, calls other than `eth_getLogs` fell from 145 to about 110, and the
last 1% of the events from 6.3% of the time to 4.6%. The first two changes were also removed one at a time, on that chain with 8
million events and two seeds:

| Change | Gain |
|---|---|
| The first poll after the backfill prefetches all unfinalized blocks | Last 1%: 8.0 and 7.2% to 7.3 and 6.7% |
| During a backfill the base rises every 512 blocks, and again at the end, not every 32 | None outside the noise in these runs of 88 s. It spares up to 32 headers at the end, and two tasks for each step |
| A poll stops fetching the ancestors of a head that a reorg has abandoned | In one run such a poll fetched 148 headers for 64 blocks |
| A task with 10,000 blocks to go is a backlog, whatever it estimates | In one run of eight, a sparse start made the follower spend about 60 calls too early |

### What failed

- **More requests at once within a task**, so that a slow provider needs fewer tasks. `full` with 12 million events and a cap of
  3,000, two seeds, `eth_getLogs` over the floor. The number of tasks hardly fell, since most start before the first refusal shows
  the limit, or at the end:

  | Filters that may ask at once | 30 ms of latency | 400 ms |
  |---|---|---|
  | A quarter | 1.168, 1.166 | 1.214, 1.216 |
  | All that have a quarter of their last response left | 1.172, 1.165 | 1.230, 1.224 |
  | All that have 45% left | 1.170, 1.167 | 1.244, 1.232 |

- **Spans that grow 192-fold under a rate limit** (35c0cfe). One task fewer, but its first ranges were sized from blocks far
  below: 1.192 and 1.216 on the sparse chain against 1.180 and 1.206.
- **Not built:** taking the unfinalized blocks' hashes from their logs would save most of the 64 headers, and 600 on a rollup, but
  only headers prove that the blocks link. Skipping the tip's hash check in polls during a backfill would save 0.7% on the sparse
  chain, and leave an endpoint on a fork in use for longer.
