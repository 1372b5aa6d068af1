# A cut start that began during a backfill lost logs

**Found by** the analysis in [fetch-cursor.md](fetch-cursor.md), and reproduced by the test below.

**Symptom.** Under a range cap of 3 to 10 blocks, an endpoint starts to keep only the end of each response, and adds the logs of the
range's first block. With a count below an earlier response's, 15 to 530 logs were lost in 5 of 16 variants, without any error.

**Cause.** Such a response repeats the last known log, so it seemed to join the proof. Only a range that starts one block lower exposes
it. To save calls, the narrow ranges of an endpoint without known faults did that once in 256 blocks.

**Fix.** Every endpoint is treated as a new or faulty one already was: ranges are padded, and logs in a range's first block don't
connect it to the blocks above.

**Cost.** The measurement that introduced the shortcut had 1.30 instead of 1.17 times the floor in calls on `range-cap-10-active`; it was not
repeated. On a mock with the same number of logs in every block, calls fell or stayed level (400 ranges: 1,260 to 1,266 at a cap of 3
blocks, 889 to 566 at 10, 679 to 467 at 100).

**Test.** `test_cut_start_that_begins_later_below_an_earlier_count_loses_no_log` in `tests/ingest/test_cut_start.py`. The case "whole response" of
`test_first_cut_of_an_unpadded_range_proves_no_block` expected the unsafe trust, and now uses a padded range.
