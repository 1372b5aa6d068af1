# A chain's first system log was missed while one endpoint's queries failed

**Found** by a row of the scenario table. One endpoint had failed every `eth_getLogs` for 30 s, so its blocks were served from their receipts. An honest endpoint, one block behind, had the log.

**Fix.** A result without a query waits for another endpoint's, until 2.5 s after the start of its read. An endpoint that misses that is not awaited again for 20 times as long.
[The first attempt](wrong-reads-at-the-head.md) had waited without a bound, and refused `latest` for good beside an endpoint that trailed by 8 s.

| The other endpoint trails by | `latest` refused, before | Now | Its calls for headers in 160 s, before | Now |
|---|---|---|---|---|
| 8 s | 5%, all in the first 30 s | 5%, and single moments later | 616 | 728 |

**Wrong guess.** At first those calls rose to 3,671. `asyncio.wait_for` of Python 3.11 returns normally if its event is set in the same iteration as the cancellation, so each discarded hedge went on polling. It uses `asyncio.timeout` now.

**What stays.** The other row, `first_system_log_is_omitted_at_first`, has one endpoint that omits the log from every route for 6 s. It answers like a chain without one, and `latest` needs each block within about 3 s.
With a second endpoint, closing it would take that one's query for every proven block, and refuse `latest` on all chains whenever it trails. That was not built.

**Test.** The row `first_system_log_comes_while_the_queries_of_one_endpoint_fail`.
