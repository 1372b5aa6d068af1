# Filters on indexed arguments

A filter is part of the source's match rule, so every path that matches logs applies it. To check that, `python -m tests.scenarios --filter 3` runs the provider
scenarios with a filter on their sources.

## Completeness

The proofs of a range rest on logs that the same query must return. A narrow filter returns none in most ranges, so each range needed further calls. Widening the query with
the argument values of known logs (*sentinels*) avoids them.

| Simulator: 200,000 blocks, 302 of 104,431 transfers match | `eth_getLogs` | Logs served |
|---|---|---|
| No range cap | 89 | 5,354 |
| Cap of 1,000 blocks, without sentinels | 636 | 3,600 |
| Cap of 1,000 blocks, with sentinels | 376 | 28,700 |

## Scenarios with `--filter 3`

930 of 941 ended as expected, in one run before the sentinels.

| Count | What happened | Since |
|---|---|---|
| 5 | Scenarios with a pruned backend failed | Fixed |
| 1 | A known failure that needs no filter | Unchanged |
| 2 | `range_cap_has_an_unknown_text…` was too slow | Passes with sentinels |
| 2 | `creation_of_a_child_is_omitted_until_a_restart` ends repaired, not exact: the option's extra logs make the chain too dense for the gap search | Open |
| 1 | `combined/one_topic_for_each_filter…` makes 12,228 calls, and its bound is 12,000 | Open |
