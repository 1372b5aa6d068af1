# The wrong reads at the head that no delay removes

**Problem.** A refusal is never wrong, so each known wrong read was examined again for a delay that would avoid it. [Several had one](bug-finalized-blocks-served-in-doubt.md).
For those below, an honest provider gives the same responses for as long as the fault lasts, and the fault can outlast any delay. The only right rule then refuses the honest provider for good.

| Case | Tried | Why the rest stays |
|---|---|---|
| A chain's first system log is missing from a proven block | While an endpoint's queries fail, its blocks waited for the second read of all endpoints (8ce2c5e0). That made the row `first_system_log_comes_while_the_queries_of_one_endpoint_fail` exact. But an independent tester (a model) then saw `latest` refused on chains with roots for 27 s, and for good beside an endpoint that trailed by 8 s. It was undone, since that outage is common and a chain's first system log is not. [A bounded wait](bug-failed-query-hides-first-system-log.md) has since made that row exact | An endpoint that omits the log answers like a chain without one. A delay of 6 s for every proven block would pass the row, lose to an omission of 7 s, and refuse `latest` on all chains. An endpoint whose queries have failed for 30 s is served from its receipts, which is a choice: refusing it would be right |
| An endpoint without receipts alters a log, or indexes a block after later ones | The second read awaits every endpoint that is up, on the stored branch and within 30 s. With one that is honest, [the rows are exact](bug-trailing-endpoint-ignored.md) | Otherwise every response for the block is wrong alike. An endpoint that is down may never return, and must not stop the chain. `"proven"` refuses such blocks |
| A gateway sends all calls to a backend on the abandoned branch, also after a failover | Not changed | One node that unwinds, or has not seen the reorg, answers alike. Holding a head for longer than 10 s moves the limit, and refuses `latest` that much longer after honest reorgs |
| One URL serves an old fork to every read by number | Not changed | Only one parent hash differs, and it may be any block's. Finding it first takes a header for each block before any is served: 40 million calls where the logs take 200,000 |
| A node lags by over 30 s and grows along an abandoned branch, while the right one is idle | A rule by timestamps was considered, and not built: an abandoned block can be the later one | It answers like a healthy node beside one that has stopped on a fork. Refusing while they differ would let one stopped node end all unfinalized reads for good |

**Not covered by this argument.** An honest endpoint that trails shows the old branch after each reorg, and is not awaited then. A bounded delay removes that wrong read, so it is [an open bug](bug-reorg-skips-second-read.md).
The first row is partly a choice too, as it says.

**Tests.** Expected failures: `known_failures.txt`, the rows `head/block_is_indexed_*`, `test_stopped_backend_limits.py`,
`test_lagging_backend_is_not_taken_for_a_node_that_unwinds[probe-0]` and `test_endpoint_that_lags_by_over_30_seconds_confirms_no_abandoned_block`.
