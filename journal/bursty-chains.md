# Chains that vary as much as real ones

**Problem.** A backfill took 1.1 to 1.3 times the provider's floor on the simulator, and 1.5 to 2.8 times on separately written
chains. The simulated density was smooth, so the last response predicted the next one.

## Variation

`benchmarks/density_variation.py` cuts a series into responses of 1,000 logs, and compares the lengths of adjacent ones, the longer
over the shorter. Simulated chains have 1.7 million events in 1 million blocks.

| Series | Responses | Median | p90 | p99 |
|---|---|---|---|---|
| Ethereum, a USDC/WETH pool | 265 | 1.18 | 1.58 | 2.3 |
| Ethereum, an OHM/WETH pool | 64 | 1.14 | 1.57 | 4.2 |
| Polygon, one pool for a day | 15 | 1.26 | 1.57 | 1.6 |
| Ethereum, all logs of 500 blocks (3 blocks a response) | 160 | 1.50 | 3.00 | 5.4 |
| Smooth, three seeds | 1,700 | 1.06-1.07 | 1.18-1.21 | 1.4-1.6 |
| First attempt: 300 epochs, 25% in 1,000 bursts of about 30 blocks, two seeds | 1,700 | 1.18-1.20 | 4.1-4.3 | 40-43 |
| `bursty` (chosen): 200 epochs, 20% in 3,000 bursts of about 100 blocks, three seeds | 1,700 | 1.15-1.16 | 2.2-2.3 | 13-18 |

`bursty` has the median of the real pools and a heavier tail. The tail stays, because it includes the steps and empty epochs
that the profile exists for. Five other combinations of epochs and bursts gave a p99 of 11 to 21. A planner should also be tried on a
recorded series, with `one-pool`.

Bursts, a replayed series and background logs are extra operations of a block, drawn without replacement among its steps, so
a replay has exact counts. Existing profiles have no extras. Their digests and floors were equal to those of 0.1.0 for 13 combinations of profiles with two
seeds each. In three alternating pairs on a busy machine, a topic scan took 3.8-4.0 ms against 3.7-4.1, the logs of one block 0.33-0.51 ms against
0.26-0.40, and 100 headers 5.6-6.0 ms against 5.0-6.0. Calling the timestamp kernel from Python at first made headers 25 to 48% slower, so Python calls the plain function.

The floor is computed from the generated logs, so it needed no change beyond starting at the chain's first block. A test compares it with
an exhaustive search on a bursty chain, for the topic plan and for one address list.

## Version 0.1.0 on these chains

One run a row of `benchmarks/provider_floor.py` at commit 182fc0e, with the default 16 workers, on a 32-core AMD EPYC virtual machine
at a load average of 14 to 42. The floor takes 20 s, so the start-up is a large part of the time. Every digest was exact. The first eight rows
have seed 415536231, and the others, which are smooth, 392729390.

| Row | Floor, calls | Time / floor | All calls / floor | `eth_getLogs` / floor | Headers | Refused |
|---|---|---|---|---|---|---|
| `steps` | 1,705 | 2.46 | 2.25 | 2.18 | 120 | 428 |
| `false-positives` | 2,412 | 3.31 | 3.06 | 2.97 | 189 | 768 |
| `range-cap-2000` | 1,608 | 2.83 | 2.73 | 2.64 | 153 | 178 |
| `range-cap-10-active` | 1,601 | 1.58 | 1.38 | 1.31 | 102 | 52 |
| `range-cap-10-quiet` | 1,601 | 3.01 | 2.89 | 2.81 | 124 | 129 |
| `rare-events-active` | 10,001 | 1.52 | 1.21 | 1.15 | 500 | 51 |
| `rare-events-quiet` | 10,001 | 3.12 | 2.91 | 2.88 | 347 | 319 |
| `timestamps-in-logs` | 1,720 | 1.99 | 1.86 | 1.79 | 102 | 344 |
| `dense` | 4,088 | 1.34 | 1.20 | 1.17 | 93 | 79 |
| `dense-long` | 8,178 | 1.45 | 1.25 | 1.23 | 136 | 217 |
| `node-killed` | 4,088 | 1.66 | 1.34 | 1.31 | 113 | 118 |
| `smooth-range-cap` | 2,002 | 1.19 | 1.08 | 1.04 | 91 | 12 |
| `smooth-false-positives` | 2,015 | 1.28 | 1.21 | 1.16 | 91 | 40 |
| `many-children` | 4,080 | 1.49 | 1.27 | 1.24 | 98 | 115 |
| `infura` | 4,088 | 1.53 | 1.41 | 1.37 | 143 | 285 |
| `two-endpoints` | 4,088 | 1.39 | 1.25 | 1.20 | 183 | 119 |
| `sparse` | 1,556 | 1.31 | 1.26 | 1.20 | 100 | 59 |
| `slow-provider` | 4,088 | 1.98 | 1.36 | 1.33 | 118 | 238 |

`timestamps-fixed`, `timestamps-slots` and `timestamps-irregular` were stopped after 150 s. Each had saved 41,927 of 1,689,397 events, with about
12,900 header calls and 223 `eth_getLogs` calls.
