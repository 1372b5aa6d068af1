# The sink's `updated_at` was fresh while the copy lacked old blocks

**Found by** an independent tester (a model), who restarted the indexer after a downtime of 4,000 blocks. `updated_at` followed the clock during the 28 s of the catch-up.

**Cause.** `/changes` called a chain current whenever its head report was fresh, however far below that head the watermark was. The sink also dated a load that its deadline had cut short.

**Fix.** A chain is current only if it has reached a fresh head or `end_block`, and the time is written only if every table has reached `to_block`.

**Cost.** `updated_at` is null until the first backfill and load are complete, and stops while one table is loaded again.

**Tests.** `test_change_feed_is_not_current_during_a_catch_up`, `test_updated_at_stays_until_every_table_has_reached_to_block`.
