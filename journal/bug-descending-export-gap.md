# A descending export ended as complete with a gap

Found by an independent tester (a model). A repair below a partly sent batch gave 45,696 of 60,001 events, a spliced line and the final chunk.

**Cause.** The export's position moves to the end of a batch before the batch is sent. After a `ReorgError` between two chunks,
it continued from that position. A descending cursor covers only higher blocks, so it was accepted.

**Fix.** While the position is ahead of the response, every error aborts the export.

**Cost.** Such an export has to be repeated.

**Test.** `test_descending_export_is_whole_or_aborted_after_a_change_below_its_batch`.
