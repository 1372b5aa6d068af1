# The head's recheck read another network after a handover

**Found by** two failures of `test_other_endpoint_takes_over[other_id]` in full test runs: a rollback was counted, and the log named none.

**Cause.** The follower reads its unproven blocks again 10 to 15 s after it has saved them. A handover to the workers starts a new run of hashes, and drops those of these blocks.
The recheck accepted any header at a height without a stored hash. So it compared the rows with the logs of a URL that had moved to another network, and marked them as wrong.
The watermark fell until the workers had found them right.

**Fix.** Where a block has no stored hash, the same request must return the stored hash of the base (`fetch_stored_headers`).

**A wrong guess.** The fork choice was suspected first, but 112 runs that moved the URL within 6 s of the start passed. With 7 to 14 s, 2 of 16 failed, and 0 of 64 after the fix.

**Test.** `test_stored_blocks.py`.
