# A stream's backoff outlasted the random faults that had caused it

**Found by** the provider fault campaign, seed 915061: half of the calls reached a lagging backend. The watermark still stood 40 s after the faults had ended.

**Cause.** After 512 batches without progress, a stream waits 2 s for each. Only a gap with more confirmations than any before counted as progress, so the next gaps took 2 s for each of their dozens of confirmations.

**Fix.** After four batches in a row without a fault or an error, up to 512 follow at once. The seed is now exact once its faults end, in one run. It still advances too slowly while they last.

**Tests.** `test_the_backoff_of_random_faults_ends_with_them`, and `test_right_results_that_prove_nothing_back_off`.
