# The baseline

Later versions are measured against the tag `baseline`, commit 2a20804. In fresh clones of it, `make demo ARGS=--exit`
passed, and so did the 14 end-to-end tests of the discovery gate, the stalled chunk, the reorg at the switch, crash
recovery and anvil. Earlier commits were not tested.

## Figures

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

On both machines the median first commit of `run` is later than the baseline's. The cause was not profiled.
