# The status and the dashboard showed false states

Found by an independent tester (a model), in Chromium.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| `stalled` in the last seconds of a slow backfill | Near the head the limit for a report fell to 12 s, but a backfill polls up to 24 s apart | The lower limit applies only to a chain that has reached the head | `test_backfill_near_the_head_is_not_stalled_between_its_rare_head_reports` |
| `live` with old figures while queries were retried | Each query postponed the refresh | For at most 8 s | `test_state_becomes_unknown_while_queries_are_retried` |
| Every replica unhealthy when two of three etcd members were paused | Health needs a quorum | `reachable` tells which answer, and the page names only the others. `healthy` stays false, since operators remove machines on that word | `test_lost_quorum_names_only_the_members_that_do_not_answer` |
| One of two columns of the same name | The detail view is an object | A repeated name gets its column number | `test_query_box_shows_repeated_columns_and_explains_other_formats` |
| "The server does not answer" for `format=csv` | The body was parsed as JSON | The box says that it shows only JSON | The same |

**Cost.** An API process that starts while a live chain has no leader reports the stall after 30 s instead of 12.
