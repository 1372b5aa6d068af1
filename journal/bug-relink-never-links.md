# Headers that could never link were read 16 more times

**Found by** an independent tester (a model), as a regression of [the repeated reads](bug-mixed-headers-stall-catch-up.md). On a chain with unlinked parents and 0.5 s blocks, beside a backend
that had stopped far below the tip, 77% of the reads of `latest` were refused.

**Cause.** Any recurring head without a stored hash started the repeats, although that backend had none of the blocks. Headers were also kept by hash alone, which a skipped number shares with the block below it.

**Fix.** Only a head at or above the step's first block starts them, and headers are kept by number and hash. In the tester's case 7% are refused; before the regression it was 11%.

**Limits.** On such a chain, a catch-up below the stopped backend's head still repeats its reads.

**Tests.** `test_unlinked_headers_above_the_head_of_a_stopped_backend_are_not_read_again` and `test_headers_link_across_a_skipped_number_without_another_read`.
