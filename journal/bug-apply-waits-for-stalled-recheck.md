# `apply --wait` never returned beside a stalled recheck

**Found by** an independent tester (a model). The pending config had saved all blocks, its recheck or proof was stalled, and the command still ran after 240 s.

**Cause.** The saved block counted as progress, and it rises with each new block once the fetch has caught up.

**Fix.** It counts only up to the tip at which the wait began. The watermark still counts, and so does any time without a stall.

**Test.** `tests/cli/test_apply_progress.py`.
