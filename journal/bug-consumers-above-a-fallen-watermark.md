# Two consumers mistook a watermark that had fallen

**Found by** an independent tester (a model), under `required_assurance = "rechecked"`.

- A view's table in PostgreSQL kept blocks that the recheck had found wrong, and a false balance, for as long as the chain stalled. Marking a block publishes no change, and only streams and event tables looked at the marks.
  A view's `/changes` now answers 409 for a cursor that covers such a block. If no block is left, the sink empties the table.
- A repair of another wallet's log made a filter remove and resend 271 unchanged logs. The repaired block waits for its recheck, so the watermark falls, and the comparison with the sent logs ended there.
  It now runs through the last saved block. Nothing above the watermark is sent, and if the recheck changes those logs, that is another change in the feed.

**Cost.** None in the absence of such a fall.

**Tests.** `test_copy_of_a_view_goes_back_below_blocks_that_are_known_to_be_wrong`, `test_repair_that_lowers_the_watermark_resends_no_unchanged_log`.
