# An outage of the storage nodes counted as an endpoint's silence

**Found by** an independent tester (a model), also in 0.2.0. A fast endpoint omitted a log and had finished its recheck. The honest one was still reading when the storage nodes went down for 30 s.
After 22 s the watermark jumped to the head, and the block was served without its log, in 3 of 3 runs.

**Cause.** The level stops waiting for an endpoint that has compared nothing for 20 s, unless all rechecks are stuck. A recheck that has finished is never stuck, so from then on every fault of the cluster counted against the other endpoint.
Blocks whose segment could not be read also passed for blocks that the endpoint lacks.

**Fix.** Silence needs evidence about the endpoint: a task has failed on it, or it is unhealthy or lacks the blocks. An error of the storage, or a lost worker, starts the 20 s again.
No time counts without a worker, or while no endpoint is healthy.

**Limit.** If only the workers lose their network, while the finished endpoint has no task, the failures still look like the other endpoint's. A strict expected failure shows it: after 30 s, 86,000 blocks count as rechecked without that endpoint.

**Tests.** `tests/coordinator/test_recheck_silence.py`.
