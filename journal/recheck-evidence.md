# What counts as an endpoint's second read

**Problem.** The watermark now rests on the recheck, which had been built as a background task. It took every `[]` as a confirmation, stopped waiting for an endpoint on several kinds of weak evidence, and could take any time.

**An empty response needs evidence.** A stored log in a query's last block is that evidence for free. Otherwise the same request has an upper check, which up to 15 small queries share.

| Check | Result |
|---|---|
| The header of the query's last block | Rejected: honest nodes prune old headers, and chains skip numbers |
| The latest header | Passes on a node that rebuilds its log index. Used only if no later log is known |
| A later stored log, or the endpoint's highest known one | Chosen. If it keeps failing, its block is settled first, since the stored log may be false. The endpoint's own one is dropped if its header is gone: one from another network stalled a test for good |

A balancer may split a request, so a passed check says little about its neighbours. Once a check has failed, or the endpoint is known to lag or omit, the request must pass until the share of failed checks
to that power is below 1 in 1,000, as for a gap of the first read. A first lagging `[]` beside a passed check, on an endpoint with no known fault, still counts.

**Which endpoints are awaited.**

| Endpoint | Before | Now |
|---|---|---|
| Under an eighth of the fastest one's speed | Not awaited | Awaited, with a warning. It may be the honest one, and a delay is allowed where a wrong answer is not. A fallback with a small range cap now sets the pace of a backfill |
| No progress for 20 s | Not awaited | The same, but time in which every endpoint is stuck does not count, and it is tried every 4 s until then |
| Trails the others | Not awaited if that made it slow | Awaited for what it has, and for 20 s for what it lacks. At first any progress counted, and the campaign (seed 409928297) kept the watermark at an endpoint that always trailed by 26,443 blocks |
| Fails on some blocks | Skipped at once after any earlier outage | Skipped once they have failed before and after a success |
| Excluded for lacking another endpoint's log | Not awaited | Awaited, but confirms nothing |
| Its range queries have no workaround | Silent for 20 s, or alone compared by those queries | Not awaited beside another. Alone, it is compared block by block |

Awaiting slow endpoints exposed one that refuses all queries: it crawled through its receipts at 8 blocks a task, and so was never silent. Such blocks now count as progress only once it has confirmed another range.

**An endpoint that is added later** reads the history in the background, in a pass of its own. Withdrawing the level until it has finished would close the window in which the first endpoint's omissions stay served,
but adding a fallback would then make the whole history unreadable for as long as a backfill. The answers are those that were served before, `verification_warning` says how far it is, and a config that
raises the level to `"rechecked"` does wait for it. [added-endpoint.md](added-endpoint.md) has the other options.

**It must end.** Its requests are hedged, a run of blocks that exceed the result cap no longer fails its task, and its calls go before all but the head's and the derived data of new blocks. Those end with the watermark, so they cannot starve it.

**Cost.** `python benchmarks/assurance.py --rows ROW`, one run each, in `eth_getLogs` calls per floor: `rare-events-active` 1.17 (0.2.0: 1.00), `range-cap-2000` 1.13 (1.00), `steps` 1.07 (1.07), `false-positives` 1.15 (1.16).
A range cap costs the difference, since a query that ends at a stored log is shorter. The rows with 40M events were not measured again.
