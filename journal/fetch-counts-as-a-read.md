# A fetch counts as its endpoint's read

**Built in 6c492425, and removed.** It lost logs that the third read finds (see "The price"), and two endpoints now take about a third longer again.
No variant avoids that loss: only a second read of the same endpoint shows what its fetch has dropped, and nothing tells which endpoint is the faulty one.
After the removal the bad row ended exact on seven of seven seeds. Two of them had a wrong read first. A trace of one showed that the faulty endpoint had made the fetch,
so that the single omission hit the other one's recheck, and all three reads lacked the log. The marks `fetch LABEL` in a stored log count as an unknown pass.

**That loss has no fix without a fourth read.** The faulty endpoint has made the fetch, so the other one reads the range once, and nothing in the three responses differs from a chain without the log.
Giving the fetch to the honest one needs the knowledge that is missing. The row was wrong on 3 of 8 further seeds, depending on who fetched, and passed CI by its seed.
It is now two rows, in each of which one endpoint is down for the first 12 s. On eight seeds `fetch_omits_a_log_that_the_other_endpoint_never_has` was always exact,
and `recheck_omits_a_log_that_the_other_endpoint_never_has`, the expected failure, always wrong. Delaying one endpoint's queries by 1 s did not decide who fetched.

The rest of this file describes the design as it was built.

**Problem.** With two endpoints, each read every range again after the fetch: three reads, and 3.94 times the floor on `provider_floor.py --floor-seconds 60 --rows two-endpoints`.
The level needs two reads, one by each endpoint. But nothing recorded who had served a block, and the pool divided each task's calls between both.

## The record

| Option | |
|---|---|
| Pin each task to an endpoint | A task could neither fail over nor hedge, and the scheduler would need a rate for each endpoint |
| A field in the record | A merge would have to combine them, and one hedge would void 448,000 rows |
| Write the endpoint's recheck mark with the record | That mark confirms. Beside a silent endpoint one read would give the level, also under an earlier release |
| **A mark of its own, `fetch LABEL`, which confirms nothing** | Chosen. Earlier releases fold it as an unknown pass, so the format stays |

The worker notes the blocks of every response that a task has used, in a wrapper of its permits (`worker/tasks/fetch_origins.py`). A block counts for an endpoint only if no other has served it for any filter,
and the task has reported no fault of that endpoint. Events and children have separate marks. Portals, repairs, copies and settled logs get none, and a changed row loses it like any other mark.

The mark has two uses (`verification/first_reads.py`):

- When another endpoint confirms the blocks, the same log entry adds them to the fetching endpoint's recheck. So the rule for the level did not change, and that mark stays one range.
- The endpoint leaves out marked blocks only while another one is due to read them. That is computed anew for each scan, so a removed, pruned or stuck endpoint needs no case of its own. Neither does a lost mark.

Both end once the endpoint has omitted or truncated logs, has a finding, or has served a wrong block. With several endpoints the first read keeps all of its checks, since it may be the only honest one.

**The price.** If one endpoint omits a log from every query, and the other omits the same log once, from the fetch, undetected by the range proof, it stays missing until the block check. The third read used to find it.
The rows `first_read/` of the scenario table pair the first fault with lagging backends, an older database, rare `[]` and a late cap. Those are exact.
`fetch_omits_a_log_that_the_other_endpoint_never_has` has the bad case, with 11 logs, as an expected failure. On four seeds it stayed wrong three times. At 850cc974 it was exact three times, and once wrong until a repair.
If the second endpoint also omits logs that the first has served, the row was exact on six of six seeds.

## Keeping a task on one endpoint

One run each, on a loaded machine, so compare the calls. All digests were exact. Each row adds to those above it.

| Change | Seed | Time over the floor | All calls | Recheck's calls |
|---|---|---|---|---|
| Before | 7101 | 3.94 | 3.88 | 2.16 |
| A request prefers the endpoint of the last permit, unless the other has been idle for half of the last 0.5 s | 7101 | 3.45 | 3.31 | 1.52 |
| Only a used response moves a task. The first retry and a gap's confirmations stay. Another endpoint serves after 0.4 s of idleness (half the chain) | 11 | | 3.07 | 1.26 |
| After 1 s. An idle endpoint gets a new task, although requests wait for the other. Reports every 3 s | 12 | 2.93 | 2.74 | |
| The same, with other changes to the recheck's queries and to the start | 7101 | 3.01 | 2.74 | 1.09 |

- **Wrong guess: a move is cheap,** a response for each filter. The filter with the rare events runs far ahead, so one move voided about 40 calls. A split costs about 5.
- **Two of three moves were checks.** The repetition of a count asks the endpoint that had served it, and the cross-check asks the other one. Each took the task along.
- **The scheduler started no task** while three requests waited, and the recheck's always did on one endpoint. So moves were the only way to use the other.
- An endpoint that has fetched the events but not the children rechecks only creation events. Such a task ignores the row limit.

## What stands between 3.0 and the target of 2.3

In the last run the calls over the floor were 1.34 for the first read with its checks, 1.09 for the recheck, 0.21 for the head and the checks of the network, and 0.08 for admission, most of it the cross-check.
The other 0.27 of the time is the start, the tail and the pauses after 401 refusals. Under `"fetched"` the row takes 1.5, so 2.6 is the least that this first read allows.
It could leave its checks to the other endpoint's read only if that one is the honest one, which is unknown.

## Faults

`python -m benchmarks.virtual_faults`, before and after on the same seeds: `--runs 60 --seed 880100` had 54 right and 6 rightly stalled runs both times. `--rare --runs 20 --seed 880200` had 9 right, 8 rightly repaired and 3 rightly stalled ones both times.
