# The baseline

Later versions are measured against the tag `baseline`, commit 2a20804. In fresh clones of it, `make demo ARGS=--exit`
passed, and so did the 14 end-to-end tests of the discovery gate, the stalled chunk, the reorg at the switch, crash
recovery and anvil. Earlier commits were not tested.

## Figures

Alternating runs against f2ff3d9, on the machine and with the command given below. Each pair shared a fresh seed, and every digest was exact.

| | `run`, baseline | `run`, f2ff3d9 | `cluster`, baseline | `cluster`, f2ff3d9 |
|---|---|---|---|---|
| Wall time, s | 18.7, 19.3, 16.6 | 15.9, 15.1, 15.1 | 50.3, 49.6, 41.7 | 24.1, 22.5, 23.4 |
| Thousand events per CPU-second | 379, 377, 461 | 543, 583, 552 | 130, 143, 167 | 296, 310, 302 |
| Workers, CPU s | 97, 98, 81 | 69, 64, 68 | 128, 120, 107 | 70, 66, 71 |
| Garage, CPU s | | | 131, 114, 97 | 49, 49, 47 |
| Calls over the floor | 1.26, 1.25, 1.24 | 1.27, 1.26, 1.22 | 1.64, 1.57, 1.46 | 1.22, 1.24, 1.20 |
| Peak MiB of a worker | 330, 318, 336 | 389, 381, 381 | 711, 723, 696 | 416, 414, 415 |
| Bytes per event | 56.0, 57.7, 54.7 | 55.3, 57.4, 53.3 | 76.3, 78.1, 68.6 | 55.5, 57.8, 54.1 |
| First commit, s | 2.67, 2.67, 2.14 | 1.94, 2.25, 2.06 | 4.55, 6.12, 4.22 | 4.30, 4.28, 4.52 |
| Last 1% of the events, % of the time | 2.1, 3.8, 4.0 | 11.1, 6.9, 2.1 | 7.6, 10.3, 8.6 | 3.9, 0.9, 0.5 |

## Earlier figures

Alternating runs against 5514023, under the conditions of the next table. The virtual CPUs waited for the host's during the first pair,
and probably during the baseline's second run.

| | `run`, baseline | `run`, 5514023 | `cluster`, baseline | `cluster`, 5514023 |
|---|---|---|---|---|
| Wall time, s | 18.3, 21.0, 18.2 | 16.1, 13.9, 13.7 | 67.2, 60.6, 42.4 | 24.6, 21.3, 22.9 |
| Thousand events per CPU-second | 384, 357, 407 | 517, 617, 635 | 105, 122, 166 | 295, 349, 304 |
| Workers, CPU s | 96, 103, 92 | 72, 61, 59 | 147, 133, 103 | 67, 58, 69 |
| Garage, CPU s | | | 171, 140, 101 | 52, 44, 48 |
| Peak MiB of a worker | 376, 323, 336 | 384, 394, 385 | 901, 716, 735 | 444, 425, 405 |
| Bytes per event | 57.5, 56.0, 56.4 | 57.0, 55.3, 55.4 | 83.8, 82.4, 70.2 | 57.5, 55.3, 55.9 |
| First commit, s | 3.10, 3.18, 2.56 | 2.55, 1.83, 1.83 | 5.40, 5.11, 4.53 | 4.54, 4.10, 4.23 |
| Last 1% of the events, % of the time | 1.3, 4.6, 2.7 | 0.8, 1.7, 0.9 | 7.1, 8.5, 11.1 | 3.5, 1.1, 1.1 |

Alternating runs against 9af8b96, on the machine and with the command given below. Each pair shared a fresh seed, every digest was
exact, and both checkouts had their bytecode compiled. During the first pair the virtual CPUs waited 37 and 50 s for the host's, and
at most 2 s in the others.

| | `run`, baseline | `run`, 9af8b96 | `cluster`, baseline | `cluster`, 9af8b96 |
|---|---|---|---|---|
| Wall time, s | 17.5, 17.0, 19.1 | 15.9, 14.4, 14.0 | 51.0, 37.7, 46.2 | 23.2, 22.3, 22.0 |
| Thousand events per CPU-second | 461, 468, 384 | 568, 546, 575 | 150, 187, 152 | 308, 314, 318 |
| Workers, CPU s | 81, 80, 97 | 66, 69, 65 | 112, 90, 121 | 67, 67, 67 |
| Garage, CPU s | | | 109, 94, 102 | 49, 48, 46 |
| etcd, CPU s | | | 23, 14, 20 | 4.5, 4.3, 4.2 |
| Calls over the floor | 1.26, 1.25, 1.25 | 1.23, 1.20, 1.23 | 1.59, 1.54, 1.66 | 1.23, 1.21, 1.21 |
| Peak MiB of a worker | 369, 330, 327 | 407, 387, 395 | 762, 698, 713 | 440, 414, 415 |
| Bytes per event | 58.2, 58.3, 55.8 | 57.3, 57.0, 54.9 | 77.2, 78.3, 78.6 | 58.2, 58.0, 55.4 |
| First commit, s | 3.07, 2.46, 2.55 | 3.48, 1.95, 2.05 | 7.76, 3.98, 5.47 | 4.08, 3.82, 3.88 |
| Last 1% of the events, % of the time | 6.0, 4.8, 1.3 | 2.7, 1.1, 0.8 | 9.8, 7.6, 6.0 | 0.5, 2.0, 0.6 |

The workers take no less CPU time than at 420a3c5, although dropping decoys inside the merge came in between. So did more filters
per task, which save calls and cost merging, forecasts and memory. The two commits were not timed on one machine.

Alternating runs against 87c95be on an otherwise idle AMD EPYC virtual machine with 32 cores, in the order run. Each had
a fresh seed, 40.3 to 40.8 million events and an exact digest. Each commit ran its own benchmark and simulator.

    python benchmarks/backfill.py --mode MODE --profile full --scale 0.02 --cores 0-7 --simulator-cores 8-23 --simulator-nodes 12

| | `run`, baseline | `run`, 87c95be | `cluster`, baseline | `cluster`, 87c95be |
|---|---|---|---|---|
| Wall time, s | 22.8, 18.0, 17.0 | 16.7, 16.3, 16.7 | 46.7, 44.7, 44.4 | 23.0, 23.6, 24.5 |
| Thousand events per CPU-second | 304, 437, 446 | 550, 525, 527 | 146, 156, 167 | 295, 291, 273 |
| Workers, CPU s | 123, 85, 83 | 67, 71, 71 | 112, 121, 105 | 70, 69, 75 |
| Garage, CPU s | | | 118, 100, 100 | 51, 54, 55 |
| etcd, CPU s | | | 19, 18, 18 | 6, 6, 7 |
| Calls over the floor | 1.26, 1.26, 1.25 | 1.25, 1.24, 1.23 | 1.61, 1.73, 1.70 | 1.23, 1.24, 1.23 |
| Peak MiB of a worker | 417, 333, 341 | 341, 342, 331 | 699, 716, 760 | 365, 376, 365 |
| Bytes per event | 57.2, 57.4, 55.9 | 56.3, 56.5, 57.0 | 76.3, 78.0, 79.3 | 55.3, 55.9, 56.2 |
| First commit, s | 2.97, 2.46, 2.55 | 4.30, 3.16, 2.56 | 4.25, 4.44, 5.44 | 4.71, 4.96, 4.76 |
| Last 1% of the events, % of the time | 3.4, 3.6, 0.9 | 2.6, 3.0, 7.7 | 8.3, 6.7, 6.9 | 1.8, 3.5, 2.3 |

The same comparison against 550d28d, on a shared machine of that type at a load average of 6 to 24:

| | `run`, baseline | `run`, 550d28d | `cluster`, baseline | `cluster`, 550d28d |
|---|---|---|---|---|
| Thousand events per CPU-second | 404, 404, 412 | 475, 471, 507 | 127, 120, 126 | 246, 245, 247 |
| First commit, s | 2.77, 3.17, 2.87 | 3.27, 2.98, 3.18 | 4.97, 5.34, 4.89 | 5.58, 5.61, 5.10 |

On both machines the median first commit of `run` is later than the baseline's. See [process-start-up.md](process-start-up.md).
