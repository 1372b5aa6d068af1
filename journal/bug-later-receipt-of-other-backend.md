# A sound backend's receipt cleared a block that a trailing backend lacked

**Found by** an independent tester (a model).

**Symptom.** On a quiet chain, 96% of the requests reached a backend whose logs and receipts trailed its headers. 9 of 20 chains went live without an event.

**Cause.** A block with an unexplained bloom was cleared once a later block had a receipt. One response of the sound backend sufficed, and the second reading
of the block, from the trailing one, counted for nothing. The search repeats twice a second, so that response came sooner or later.

**Fix.** The block and the later receipts are read in turn, 12 times. The block is cleared only if every read of the later receipts succeeds, or if a reading explains its bloom.
If a read reaches the sound backend with probability p, a wrong result has (p(1 - p))^12, at most 6e-8. One batch would not do, since gateways split batches.

**Cost.** About 50 calls for a block with extra bloom bits that no later log follows.

**Test.** `test_later_receipt_of_another_backend_clears_no_block`.
