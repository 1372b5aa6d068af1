# Refusing every kind of overload at once

## The problem

[Admission](admission.md) covered lookups and SQL. Statuses, reads over a WebSocket, large pages and builds of views waited without a limit. At scale, 6 to 12% of the lookups timed out, and a review suspected that
hedges and fallbacks multiply the load when every holder is slow. The targets at five times the peak: refusals with a p99 under 1 s, no timeout, another key's p99 at most doubled, and recovery within 5 s.

## Before and after

`benchmarks/overload.py --seed 11 --seconds 10`, with the rates fixed for both. One run each and not alternated, on a machine with a load of 50 to 70 on 32 cores, so only large differences count.
A cell has one overloading key, then 100. The later runs are of 27d98026.

| | No response, a4eafeac | Now | Refusals' p99 in s, a4eafeac | Now | Light keys refused after 2 s, a4eafeac | Now |
|---|---|---|---|---|---|---|
| Lookups | 0; 0 | 0; 0 | 0.14; 0.20 | 0.20; 0.52 | 0; 3% | 0; 0 |
| Statuses | 0; 56% | 0; 0 | 0.10; 0.69 | 0.93; 0.90 | 0; 86% | 0; 0 |
| A view | 0; 0 | 0; 0 | 5.8; 0.05 | 0.18; 0.28 | 15; 38% | 1%; 0 |
| `eth_getLogs` | 0; 0 | 0; 0 | 8.0; 1.1 | 0.63; 0.69 | 71; 87% | 0; 0.4% |
| A view at old blocks | 69; 79% | 0; 0 | None refused | 0.02; 0.02 | 0; 0 | 0; 0 |
| Large pages | 0; 0 | 0; 0 | 0.98; 1.2 | 0.92; 1.1 | 0; 0 | 0; 0 |
| SQL | 0; 0 | 0; 0 | 0.02; 0.05 | 0.01; 0.02 | 0; 0 | 0; 0 |

The slowest recovery fell from 6.2 to 3.0 s. **The light keys' p99 misses its target** except beside SQL and old blocks: [the manual](../docs/performance.md#abusive-keys-and-overload) has it.

## What each step gave

| Step | Evidence |
|---|---|
| Statuses have a queue of 64 slots, apart from the lookups, and their subtasks are charged | No status lacked a response any more. With 100 keys, 63% of the light lookups were still refused |
| Statuses, SQL and `eth_getLogs` are refused before aiohttp parses them. A refusal counts as 0.5 ms of load, and a waiting request as 6 ms | Not timed apart. The light keys' refusals fell from 63 and 51% (statuses, `eth_getLogs`) to none. A refused key had stayed as light as a polite one, and a new key's burst was ahead of all |
| A `FairQueue` refuses what its current rate can't serve in half its delay | Not timed alone. The first version kept that rate after the backlog had drained, and an independent tester (a model) had 7 of 12 short queries refused on an idle server |
| Every second slot goes to the oldest entry after 1 s, and large pages have a bounded queue | With 100 keys, admitted large pages had a p99 of 1.7 s instead of 10.8 s, and reads at old blocks 8.8 instead of 11.3 s |
| The lookups of a request share 30 s from its arrival | A batch of 100 calls had 30 s for each. Waits that the client asked for don't count, or a long poll would be refused |
| Hedges and fallbacks after a delay share a token bucket: a tenth of the reads, and 20 a second | Shown only by `tests/query/holders/test_hedge_budget.py`, where at most 200 of 1,000 slow reads hedge. A fallback after a failure is free, since nothing else can answer |

## Cost

`benchmarks/lookup_cost.py --scale 0.002 --holders 6 --faults`, one run each with its own seed: a lookup takes the API process 0.55 to 1.16 ms before, and 0.57 to 1.26 ms now.
With a paused holder no lookup is refused, and the p99 is 12 ms before and 33 ms now, against 17 and 23 ms without the fault.

## What stands in the way

At 10,000 refusals a second the API process fills its core, and answers 200 to 700 lookups a second instead of 2,000. A light request waits for a loop iteration that holds dozens of refusals and a batch of time slices.
Doubling a p99 of 6 ms would take refusals outside the event loop. In the first second, 100 new keys look like light ones.

| Not built | Why |
|---|---|
| Refusing by the loop's lag | It can't tell keys apart, and the backlog already forms in the scheduler |
| A deadline in the ticket, and cancellations for holders | A holder already refuses what has waited 0.5 s in a full backlog, and it would change the protocol |
| A shorter queue for SQL | It would refuse a client with twenty connections of half-second queries |

The runs with hundreds of holders and with 2 billion events were not repeated, so their timeouts are not shown to be gone.

## Wrong guesses

The first benchmark had one observer at 50 lookups a second beside 4,000 keys. That key was among the heaviest, and was rightly refused.
One run measured two deployments on the same cores, because a shell's background job ignores SIGINT.
