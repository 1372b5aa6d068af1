# The head stalled at a block whose only log was malformed and unrelated

**Found by** a replay of public bug reports ([public-reports.md](public-reports.md)), which did not diagnose it.

**Symptom.** "neither logs nor receipts show that block N has no events", until the block was finalized.

**Cause.** The parser leaves out a malformed log that no source needs. The block's receipts then seemed to have no log although its
bloom had bits, which is how a pruned node answers, so each transaction's receipt was requested. An endpoint that answers null to
that call could never prove the block. It takes all three: a bloom that matches the filter, receipts by block, and null for a
transaction's receipt. Without any one of them the head was followed.

**Fix.** The left-out logs count when deciding whether the receipts are empty, as they already do for the audit and for hidden caps.
A malformed log that a source may need still fails the call. The fix costs nothing.

**Test.** `tests/end_to_end/test_malformed_head_block.py`.
