# Reads that never caught up with transaction fields or calls

**Found by** an independent tester (a model), except for the last, which was a known issue.

| How it showed | Cause | Fix |
|---|---|---|
| After a provider's outage, a stream with transaction fields sent nothing more | The broadcast waited at a gap, and only a stream's own read requests missing fields | It releases its members after 2 s at one gap |
| SQL at `latest` was refused on a fast chain, whatever its `timeout` | Each run resolved the tag again, above the frontier | The runs of a request share their blocks |
| `export --sql` failed in 4 of 20 runs | The response had begun when the scan reached the newest block | It waits for those fields before its first output, and the command repeats the request |
| The sink's `updated_at` never advanced | Every table had to be at the newest update's block | It is the time of the last update that all tables have reached |
| A view's copy in PostgreSQL waited while transaction fields were stalled | The sink asked for it at the head | `/changes` has `view_blocks` |

The tester's three scripts pass.

**Tests.** The last two of `tests/api/test_transaction_fields.py`, `test_updated_at_follows_a_table_that_always_trails` and `tests/sinks/test_view_frontier.py`.
