# Consumers mistook a watermark that had fallen

**Found by** an independent tester (a model), under `required_assurance = "rechecked"`.

- A view's table in PostgreSQL kept blocks that the recheck had found wrong, and a false balance, for as long as the chain stalled. Marking a block publishes no change, and only streams and event tables looked at the marks.
  A view's `/changes` now answers 409 for a cursor that covers such a block. If no block is left, the sink empties the table.
- A repair of another wallet's log made a filter remove and resend 271 unchanged logs. The repaired block waits for its recheck, so the watermark falls, and the comparison with the sent logs ended there.
  It now runs through the last saved block. Nothing above the watermark is sent, and if the recheck changes those logs, that is another change in the feed.

**Cost.** None in the absence of such a fall.

**Tests.** `test_copy_of_a_view_goes_back_below_blocks_that_are_known_to_be_wrong`, `test_repair_that_lowers_the_watermark_resends_no_unchanged_log`.

## The event tables of the sink

The sink's own tests showed the same mistake once `"rechecked"` became the default. A repaired range lay above the fallen watermark, so it could not be replaced in place, and the sink deleted and loaded
all later rows: a repair of one old block reloaded a whole table. The range now becomes a backlog, as for a blocked table. The watermark falls below it and its rows are deleted at once, while the later rows stay until it can be read.
Not applying the update until then was simpler, but would keep the wrong rows at an unchanged watermark for as long as a recheck stalls, and any reorg would end the wait with the full reload.

`updated_at` also advanced while the watermark waited at a reorg's ancestor, since a head report from before the abandoned block was still fresh. Such a report no longer makes the feed current.

**Tests.** `test_changes_keep_views_and_unchanged_rows`, `test_feed_is_not_current_at_the_ancestor_of_a_longer_branch`.

## Reads that were already running

The same tester saw by reading that an export could finish with blocks that were marked wrong after its start. The check before each write looked only at published changes. It now looks at the marks too, as a stream does.

**Test.** `test_running_read_does_not_send_blocks_that_are_marked_wrong_meanwhile`.
