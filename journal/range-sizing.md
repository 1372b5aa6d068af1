# Filling responses

Under a result cap the floor assumes full responses. A range that is too wide costs a refused call, and one that is too narrow
a part of one. Figures are calls over the floor for the fetcher alone, seed 1, single runs.

| Profile | Last response's density, fill by AIMD | With a pilot filter |
|---|---|---|
| `dense` | 1.44 | 1.18 |
| `decoys` | 1.35 | 1.23 |
| `sparse` (floor 100, of which about 35 calls are start-up) | 1.75 | 1.53 |
| `range-cap` (the range binds, so no pilot is chosen) | 1.04 | 1.04 |

The second column also has two smaller changes that were not measured apart: the fill is computed from the measured error, and
the density comes from the second half of a response. Stricter trust rules and a deeper history probe later added a
fixed 20 calls or so, which took `sparse` to 1.79.

## Why the last response is not enough

The wrong guess was that density varies slowly. Adjacent responses differed by up to a factor of 2. With a log-normal error of
deviation s, the best fill is where one more percent of logs adds one more percent of refusals. That gives 1.09 calls per full
response at s = 0.03, 1.24 at 0.1 and about 1.5 at 0.3. No tuning of the fill gets below that.

## The pilot

The filter is split in two: about a tenth of the logs, by topics or by addresses, and the rest. The small part covers ten times
the blocks per call, so it runs ahead, and its log positions say how dense the next range of the large part is. Its logs were
needed anyway. The error falls to the pilot's counting noise, about 0.05, and the large part comes back 90% full with 2 to 3%
refused. The planner measures both errors and uses the pilot only where it wins, so a smooth chain does not pay for it.

It costs CPU, since two sorted streams must be merged: about 15% of the fetcher's time with a full sort, before
`LogBatch.merge`.

## Tried or considered

- Tasks of 200 calls instead of 48, end to end on `full` at scale 0.01: 2,498 `eth_getLogs` calls against 2,516. Splits
  probably hid the gain: see provider-floor.md.
- Always overshooting and following the provider's hint gives full responses at 2 calls each.
- Four equal filters, staggered, should give about 1.09 by the formula above. They did not: see provider-floor.md, which also
  has the forecast that replaced the pilot for several address lists.
