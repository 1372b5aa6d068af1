# The time that the tests take

**Problem.** The whole suite took 1,129 s with 12 test processes, and there was no quick tier. All figures are from a shared machine with 32 cores.

## The whole suite

The tests' durations summed to 13,107 s, or 1,092 s for each process, and the run used 8.5 cores on average. So the tests mostly wait.

| Option | Result |
|---|---|
| Start the longest tests first | Not done. The run was only 37 s longer than the mean of its processes, and collection takes about 20 s of that |
| Shorten the slowest tests | Not done. The ten slowest outside the promise checks are 7% of the sum, and most of them wait for a promised limit |
| Shorten the harness | A start takes 2.2 to 2.8 s and a stop 0.2 s, so there is little to gain without sharing deployments between tests |
| Speed up the coordinator simulation (527 s) | Its profile is flat: no function has 10% of the time by itself |
| Up to 16 processes, still with two cores each | Chosen. 32 cores get 15, which extrapolates to 874 s and the collection |
| Two groups of promise checks, from 8 processes on | Chosen. The single group took 864 s, and would have ended last |
| No garbage collection while tests are collected | Chosen. 11.0 s instead of 14.5 s |

## The quick tier

Leaving out the tests with processes was not enough: the other 4,400 took over 3,000 s, most of it in seeded simulations and waits.

| Option | Result |
|---|---|
| A list of directories | A new test in one of them breaks it unnoticed |
| Interrupt each test after 0.3 s | The interrupted ones alone would take 300 s, and the selection would depend on the load |
| The `testbed` fixture or the mark `slow` | Chosen. An audit hook fails an unmarked test that starts a process, and long tests are named |

The 3,472 quick tests took 142 s and 494 s of CPU time with 12 processes, at a load average of 75. Each test's best time of three runs sums to 297 s,
which extrapolates to about 40 s on an idle machine.

Only `--quick` installs the hook. A library that starts a process on its first use must not fail the whole suite, in whichever test comes first.

## A planted bug that healed

The planted bug that collects referenced segments once went unnoticed. The leader repaired each deleted segment within a second, and the
audit killed the nodes between a repair and the next collection. The collection after the restart missed a storage node that was not up yet.
A second audit now follows two collections without a provider. Disabling the repairs in the planted bug was the first idea, but the steps after the audit need them.
