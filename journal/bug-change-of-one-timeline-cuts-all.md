# A new `"latest"` value or a wrong timestamp deleted the rows of other timelines

**Found by** an independent tester (a model), and for timestamps by a design review. A `repair` that changed no event updated a `"latest"` table, and the source's `every_event` table lost all 100 results.

**Cause.** The state deleted derived rows for every published change, as if its logs had changed. New rows of one timeline and corrected timestamps were published in the same form.

**Fix.** Publishing only tells consumers. An operation that changes logs names their exact blocks in a mutation of its own ([design and cost](retaining-derived-rows.md)).
Entries of format 4 keep their old effect, since the entries after them rely on it.

**Tests.** `test_new_latest_values_change_no_other_timeline`, `test_wrong_timestamps_remove_no_row` and `test_only_the_rows_of_changed_blocks_are_fetched_again` in `tests/coordinator/test_derived_retention.py`.
