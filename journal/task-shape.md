# The scheduler's share of the excess calls

## Problem

A trace of the leases showed 61 to 134 tasks for floors of 1,600 to 2,400 calls, on an overloaded machine. Each filter of a
task costs about 1.5 calls at its ends. Three causes:

- While the rate is being learned, pacing comes and goes. In each pause the remaining blocks were cut into tasks of 48 calls.
- New tasks were held back until the first had finished, but splits were not. One task was halved seven times in 0.6 s while
  most of its upper halves waited.
- A record that ended in an empty block needed a header.

## Result

`benchmarks/provider_floor.py`, calls over the floor, before and after, both running at once on a loaded machine. The fetch path
changed between seeds, so only pairs compare.

| Row | Pairs |
|---|---|
| `false-positives` | 2.92, 2.69; 2.47, 2.19 |
| `range-cap-2000` | 1.91, 1.83; 1.86, 1.70; 1.79, 1.76 |
| `steps` | 2.22, 2.09; 1.95, 2.05; 1.80, 1.89; 1.86, 1.78; 1.72, 1.84; 1.92, 1.80 |

`steps` shows no gain. Without a rate limit (`full` at scale 0.005, three pairs) the calls stayed within 3.3%.

Removing either scheduling rule alone changed one run of `steps` and one of `range-cap-2000` by at most 0.02, which is below the
noise of about 0.1. So their separate gains are not established.

## Not kept

On `false-positives`, three seeds that otherwise took 2.20, 2.61 and 2.53:

| Option | Calls over the floor |
|---|---|
| Under a rate limit, never cut a task short at a moving discovery frontier | 2.26, 2.16, 2.28 |
| No split of a task under 48 calls while other blocks are unleased | 2.37, 2.17, 2.51 |
| Both | 2.20, 2.11, 2.66 |

The first may be a gain, but these runs can't tell it from the noise.

Creation logs are still fetched twice, which costs about 0.15 of the floor with 180,000 children and 500 results a call. The second
fetch is the check that finds a child that discovery missed.
