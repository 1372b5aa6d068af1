# An outage of the storage nodes counted as an endpoint's silence

**Found by** an independent tester (a model), also in 0.2.0. A fast endpoint omitted a log and had finished its recheck. The honest one was still reading when the storage nodes went down for 30 s.
After 22 s the watermark jumped to the head, and the block was served without its log, in 3 of 3 runs.

**Cause.** The level stops waiting for an endpoint that has compared nothing for 20 s, unless all rechecks are stuck. A recheck that has finished is never stuck, so from then on every fault of the cluster counted against the other endpoint.
Blocks whose segment could not be read also passed for blocks that the endpoint lacks.

**Fix.** Silence needs evidence about the endpoint: a task has failed on it, or it is unhealthy or lacks the blocks. An error of the storage, or a lost worker, starts the 20 s again.
No time counts without a worker, or while no endpoint is healthy.

## Only the workers lose their network

That fix left a case: the finished endpoint has no task, so it stays healthy, and every failure hits the other one. After 30 s, 86,000 blocks counted as rechecked without it.

**Fix.** A failure counts against an endpoint only once a later call of the same nodes has been answered by any endpoint. The nodes of a recheck that is stuck for 5 s get the probe that suspect nodes already had: one call to each endpoint.
If none answers for 10 s beyond the hedge delay of the fastest other endpoint, the 20 s start again.

| Option | Why not |
|---|---|
| Require the leader's own failure | An endpoint that answers its polls and hangs on `eth_getLogs` would be awaited for good |
| Give the finished endpoint a control task | A task writes marks and repairs blocks, and its failures would make that endpoint silent in turn |
| Count no time while the node is suspect | A hanging request reports nothing for 30 s. And beside a dead endpoint a node is suspect half of the time |
| Ask only about the node of the last task | Each retry goes to another node, which has not been probed yet, so a dead endpoint would never be silent |

**Two wrong guesses,** both shown by the rows at 5 calls a second, where the honest endpoint's admission takes its whole rate:

- Restarting the 20 s is not enough. The timeouts of the outage left the endpoint unhealthy for 50 s after it. Now only a request that began after the outage makes that count.
- The 20 s may have passed before the outage, without any failure. Hence the response must be later than the failure.

**A hole, found by an independent tester (a model).** The workers lost only packets of over 1,200 bytes, to both endpoints. The probe fitted one packet, so the honest endpoint was silent after 24 s.
The probe is now padded to 2 KiB, and only a request of that size counts as answered. That takes an optional field in the workers' reports, so a worker of an earlier release counts as before.
The first version still counted the trials of a limit search, which have reports of their own. A link that loses only large responses is covered only as far as a header is large.

**Cost.** Two calls about every 4 s while a recheck is stuck and not yet silent. An endpoint that hangs is passed over up to 5 s later.

**Limit.** A node that reaches the faulty endpoint but not the honest one, for over 20 s, looks like an outage of the honest one. A node that is cut off for less than 10 s does too, if that endpoint had already compared nothing for 20 s.

**Tests.** `tests/coordinator/test_recheck_silence.py`, and the rows `second_read/requests_of_the_workers_*`, of which five of six had a wrong read. `large_requests_of_the_workers_hang` had one too.
