# Address lists against topic scans

A topic scan is one filter, but returns the logs of unrelated contracts with the same events (decoys). Address lists return only
what is needed, but 180,000 children take 33 lists under a 256 KB body cap, and each list needs a call per range. Figures are
for the fetcher alone, seed 1, single runs.

## The planner

Each source is scanned or listed. Sources are ordered by decoys per address, and every prefix of that order is costed from the
measured densities and the learned caps. An unmeasured source counts as free of decoys, so a scan is tried exactly when it could
win, and its first response measures it. That measurement expires after 1,000 ranges. At equal calls a list wins, since it moves
fewer bytes. A task changes plan when that saves 2% of its remaining calls. The first version, with tasks of 48 calls
or 16 for each list, gave:

| Chain | Floor | Calls | Ratio |
|---|---|---|---|
| 3,000 children, 80% decoys | 401 | 499 | 1.24 |
| The same with 1,000 addresses per filter | 401 | 516 | 1.29 |
| 180,000 children, 5 million events, 20% decoys | 505 | 752 | 1.49 |
| The same where scans are refused | 516 | 823 | 1.59 |
| 180,000 children, 25 million events, 80% decoys | 2,520 | 3,349 | 1.33 |

With 80% decoys a scan alone cannot get below 5. The rows with 180,000 children missed the target of 1.25: at 5 million events
each list has only 15 full responses in the whole chain, and every task pays about 1.2 calls per list for its first guess and its
last, partial response. provider-floor.md has the later figures.

A task now fetches its first range with as few filters as cost at most three times the best plan, usually one scan (245051d). That
response gives the density here, and each list's share of the logs. Before it, 8 of 28 lists were refused at one task's start, and
another task started 15 filters only to replace them. With 180,000 children it lowered refusals at the starts from 0.5% of the floor
to 0.2%. But that pair of runs ended at 1.126 with it and 1.116 without, since they split their tasks differently: no net gain has
been shown.

## Memory

Sorted output needs one response of every list at once: about 110 MB for 33 lists. Windows in which each list fits one response
were rejected, since each window pays the partial responses again. Lists run as independent streams instead, and a task reserves
their logs from a budget of 320,000 per process. So a worker runs one such task at a time, with up to a quarter of its lists in
flight. Beyond 33 lists the responses shrink to fit, and the planner counts that cost.

At first only plans of three or more filters reserved, before their first response, from the hint's density and the default caps.
Now every task reserves what exceeds 11,000 logs, after its first response, and the reservation limits its responses. Filters that
only improve the forecast are taken from free memory, up to an equal share. A task that stalls for 15 s while another waits drops
what it has fetched ahead, so that one chain's dead provider does not keep the memory from the others.

The price is calls where the cap is high and the provider slow. With a cap of 50,000, 600 ms of latency and no rate limit, one
worker runs 32 tasks with responses of 21,000 logs, and makes 3 times the floor's calls.

The budget was granted in order of arrival, so the task that the watermark waited for could queue behind higher ones for about
100 s. Now the lowest block of a chain goes first, and higher tasks give way once a lower one has waited 15 s. Chains still go by
arrival, since their block numbers cannot be compared.

### Spilling

Under a rate limit, small responses cost time too. There a response may be 8 times the memory of its list: it is written to the
scratch directory in parts, which are read back as the merge reaches them. All rows use `dense` at scale 2 with 80% decoys; cells
are `eth_getLogs` over the floor and a worker's peak MiB, single runs.

| Children, caps | Shrinking | Spilling |
|---|---|---|
| 100,000; 1,000 addresses | 2.66, 347 | 1.34, 365 |
| 100,000; 40,000 results | 3.74, 260 | 1.40, 394 |
| 180,000; 50,000 results, 600 ms of latency, one worker | 4.90, 466 | 1.74, 364 |

It takes about half of the worker's CPU time, mostly to compress the parts. So it is used only under a rate limit, and never for
filters that merely improve the forecast.

- Spilling without a rate limit too (34024a3) cut the calls of the last row's chain with 20% decoys from 3.23 to 1.81, but took
  155 s instead of 47: one task of lists replaced 32 tasks that scan.
- Fewer requests in flight, to make up for their size, took 220 s instead of 135 in the last row and saved 21 MiB.
- **The first version could lose logs**, as a review showed. A filter counted as complete once its response had arrived. If the last
  spill of a task then failed while the consumer was busy, nothing looked at the error. A filter now advances after buffering.
- Going on without spilling after such a failure first looped forever, since a response that overshot its forecast was still spilled.
- Sorting the addresses into hot and cold lists, with more memory for the hot ones, was not built. For 180 lists with Zipf activity,
  a calculation gives 1.8 times the floor at best.

## What failed

- All lists of a task started at once from the same stale density, and all were refused: 13 calls for one mistake. One list now
  goes first, and the others adopt its measurement. Refusals fell from 89 to 48, though the total hardly moved (736 to 729).
- A task restarted its plan to enlarge its reservation, which threw away a response of every list.
- Two lists of equal size and range looked like the same query to the pool. When one was refused and the other accepted, a size
  error was taken for a transient one. Queries now carry a checksum of their filter.
- A worker reported no capacity while a task waited for memory, so that splits would go elsewhere. One stalled task could then have
  kept all chains off that worker, so it was removed again (245051d). The scheduler now splits a task with over 16 filters only for
  a worker without tasks.
