# Filling responses

Under a result cap the floor assumes full responses. A range that is too wide costs a refused call, and one that is too narrow
a part of one. With a log-normal forecast error of deviation s, the best aim gives 1.09 calls per full response at s = 0.03, 1.24
at 0.1 and about 1.5 at 0.3. No tuning of the aim gets below that, so every gain here is a better forecast.

Unless stated, figures are calls over the floor from an offline replay, seed 1: the forecast classes answer from the block numbers
of the simulator's logs, in tasks of 500 calls, with valid hints. The chains are those of docs/performance.md. *Bursty* is the dense
chain with each pool's logs thinned by random bursts of its own, which the simulator lacks and real pools have. No real chain's
densities were available. Differences under 0.005 are noise.

## First design: the last response

The wrong guess was that density varies slowly. Adjacent responses differed by up to a factor of 2.

| One filter | Dense | Decoys | Sparse |
|---|---|---|---|
| Aim for 80% of the cap | 1.300 | 1.258 | 1.258 |
| Aim for 90% | 1.284 | 1.171 | 1.168 |
| Aim by the measured error | 1.257 | 1.157 | 1.161 |
| The same, with the density of the response's second half | 1.296 | 1.160 | 1.147 |

The last two changes were made together with the pilot, and separated only later. The second half loses where a response has few
blocks.

## Second design: a pilot

A filter with a tenth of the logs covers ten times the blocks per call, so it ran ahead and its counts sized the ranges of the rest.
For the fetcher alone against the simulator, `dense` went from 1.44 to 1.18 and `decoys` from 1.35 to 1.23. But the error could not
fall below the pilot's counting noise, about 0.05, and the pilot's own responses were 82% full. Commit 56b2f11 removes it.

## Third design: siblings

[fetch-cursor.md](fetch-cursor.md) keeps the divided filters, and replaces the pooled profile and its guards.

The logs are divided among up to six filters. The one that is furthest behind asks next, and all others' responses are pooled into
one density profile. A Kalman filter tracks each filter's share. The aim depends on how much of the range the profile covers.

| Filters | Dense | Decoys | Sparse | Bursty |
|---|---|---|---|---|
| 1 | 1.282 | 1.118 | 1.149 | 1.248 |
| 2 topic sets | 1.150 | 1.107 | 1.103 | 1.169 |
| 3 | 1.115 | 1.100 | 1.096 | 1.193 |
| 4 | 1.103 | 1.089 | 1.101 | 1.209 |
| **6** | 1.083 | 1.077 | 1.097 | 1.206 |
| 8 | 1.087 | 1.082 | 1.145 | 1.201 |
| 6 address lists | 1.114 | 1.092 | 1.128 | 1.291 |
| 6 topic sets, 2 requests at a time | 1.088 | 1.101 | 1.104 | 1.227 |
| 6 topic sets, 4 requests at a time | 1.155 | 1.157 | 1.165 | 1.285 |
| 6 topic sets, tasks of 48 calls | 1.158 | 1.163 | 1.178 | 1.277 |
| 6 topic sets, tasks of 1,500 calls | 1.080 | 1.070 | 1.092 | 1.200 |

Most of the decoy chain needs two address lists, so it has siblings in the first row too. The 33 lists of 180,000 children give
1.089, or 1.400 in tasks of 48 calls.

- Topics divide better than addresses, since a pool's burst shows in all topic sets but only in one list.
- On the bursty chain two sets are best, probably because `Sync` and `Swap` then count nearly the same operations. The planner
  still takes six: it has one error for all numbers of filters.
- End to end without a rate limit (`full` at scale 0.01, two seeds), at most 1, 2 and 6 filters gave 1.36-1.40, 1.23-1.25 and
  1.18-1.19. The workers' CPU time was the same within 1 s of 33 to 38. Their peak memory rose from 284-293 MiB to 341-397.

What remains is mostly counting noise. Two counts of 10,000 logs differ by 1.4%, which alone costs about 4.5%. The filters with
the most logs come back 94% full, and the one that runs furthest ahead 89%.

A refusal is charged as 2 calls. On the dense chain, charges of 1, 1.5 and 2 gave 1.080, 1.083 and 1.085 with hints, and 1.088,
1.087 and 1.087 without, while refusals fell from 1.7-2.2% to 0.9-1.0%.

## What failed

| Tried | Result on dense, decoys, sparse |
|---|---|
| Extrapolating the trend, at 40% of its slope | +0.005, +0.002, 0 |
| Separate errors for each filter | +0.002, +0.008, +0.003 |
| A variance term from the dispersion of the blocks | -0.002, +0.002, +0.002 |
| A bonus for asking beyond the profile | 0, -0.005, +0.007 |
| Topic sets with shares in the ratio 1 : 2 : ... : 6 | +0.004, +0.008, 0. Exactly equal shares do advance in step (1.23 against 1.09 on a synthetic chain), but real topics are unequal anyway |
| Balancing 8 address lists by their hottest addresses | 1.108, 1.079, 1.115, no better than topics |
| Always overshooting and following the hint | 2 calls a response; not built |

A filter that had been empty for a while kept a share near zero. Its first logs then read as a vast burst, and its siblings asked
for 4 blocks instead of 200: 1.62 on a synthetic chain, against 1.24 now. A response with under 100 logs no longer changes the share,
and the filter's next one counts only after its share has been measured again.

Two more guards were removed one at a time, on the synthetic chains of `tests/ingest/test_density_forecast.py`, four seeds:

| Guard | Chain | Without | With |
|---|---|---|---|
| A long gap at either end of a response is left out of the profile | One filter is active in a quarter of the blocks | 1.93 | 1.64 |
| A residual beyond 4 deviations resets the share | One filter's share jumps 6-fold and back | 1.53 | 1.23 |

## A cap on bytes

Under proxyd's 10 MiB a response holds 10,000 large logs or 17,000 small ones, but the endpoint has one learned cap. Each filter
lowered its own after three refusals in a row and regained 1% a response, so 184 of 1,127 calls were refused (`demo,proxyd` at
scale 2, no range cap). It now lowers it when two refusals come within 8 responses, and regains 0.2%: 100 of 1,069.
